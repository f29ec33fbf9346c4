//! Reads the blocks that release 0.3.0 may have left in a collector's spool.
//!
//! Entries come in runs of one address family. Each starts with a byte that has a form in its high half and a class
//! in its low half, and its address follows as a gap.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use bytes::Bytes;
use floodwall_model::{Class, Count, Epoch};
use floodwall_sketch::{Sketch, Writer};
use serde::Deserialize;

/// Below `GENERAL`, a form's low two bits are a rate's slot. Then it has records from `SAMPLES` on, and sampled packets
/// that differ from those from `FLOWS` on.
const SAMPLES: u8 = 4;
const FLOWS: u8 = 8;
const GENERAL: u8 = 12;
const RATE: u8 = 14;
const RUN: u8 = 15;
const SAME_LOW_BITS: u64 = 1 << 16;
/// The plan of a block that was for detection only.
const ECHO: u64 = u64::MAX;

#[derive(Deserialize)]
pub struct Block {
    epoch: Epoch,
    plan: u64,
    total: Count,
    _floor: Count,
    entries: Bytes,
}

impl Block {
    /// `None` if it counts nothing, or is malformed.
    pub fn convert(&self) -> Option<Sketch> {
        let (input, mut writer, mut rates) = (&mut &self.entries[..], Writer::default(), Vec::new());
        let (mut is_v6, mut position, mut low) = (false, 0u64, 0);
        while let Some(&head) = input.split_off_first() {
            let form = head >> 4;
            if form == RUN {
                (*input, is_v6, position, low) = (input.get(2..)?, head & 1 == 1, 0, 0);
                continue;
            }
            let step = take(input)?;
            if form == RATE {
                rates.push(step);
                continue;
            }
            position = position.wrapping_add(step >> 1);
            let network = take_or(input, is_v6, SAME_LOW_BITS)?;
            if network != SAME_LOW_BITS {
                low = u128::from(network as u16) << 64 | u128::from(take(input)?);
            }
            let records = take_or(input, form >= SAMPLES, 1)?;
            let samples = take_or(input, form >= FLOWS, records)?;
            let count = if form < GENERAL {
                let rate = *rates.get(usize::from(form % SAMPLES))?;
                Count { records, packets: samples.checked_mul(rate)?, bytes: take(input)?.checked_mul(rate)? }
            } else {
                Count { records, packets: take(input)?, bytes: take(input)? }
            };
            // A counter is named by one address of its row. Its floor is then its sum, and an answer caps that at the bound.
            let host = match is_v6 {
                true => IpAddr::from(Ipv6Addr::from_bits(u128::from(position) << 80 | low)),
                false => Ipv4Addr::from_bits(position as u32).into(),
            };
            writer.push_any(
                host.into(),
                (step & 1 == 1).then_some(count),
                &[(Class::ALL[usize::from(head & 15)], count)],
            );
        }
        let sketch = writer.finish(self.epoch..self.epoch.checked_add(1)?, self.plan);
        (self.plan != ECHO && sketch.total == self.total).then_some(sketch)
    }
}

/// An integer whose first byte tells its length, in unary in its low bits. A zero byte is followed by eight.
fn take(input: &mut &[u8]) -> Option<u64> {
    let length = input.first()?.trailing_zeros() + 1;
    let word =
        input.split_off(..length as usize)?.iter().rfold(0, |word, byte| word << 8 | u128::from(*byte));
    Some((word >> length.min(8)) as u64)
}

fn take_or(input: &mut &[u8], is_there: bool, default: u64) -> Option<u64> {
    if is_there { take(input) } else { Some(default) }
}
