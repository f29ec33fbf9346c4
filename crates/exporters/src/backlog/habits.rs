//! The usual pace of an agent's samples, for all destinations together and for each group of them.

use std::net::IpAddr;

use floodwall_flow::Record;

use crate::span::Ms;

/// Destinations are hashed into this many groups.
pub(super) const GROUPS: usize = 256;
/// A rate is an average over about this long, and unknown before a quarter of it.
const MEMORY: f32 = 2_000.0;
/// Older samples are given less weight this often.
const FADING: f32 = 100.0;

#[inline(always)]
pub(super) fn group_of(record: &Record) -> usize {
    let bits = match record.dst {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => (address.to_bits() >> 64) as u64 ^ address.to_bits() as u64,
    };
    (bits.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - GROUPS.ilog2())) as usize
}

pub(super) struct Habits {
    /// Between two datagrams.
    pub(super) pause: Ms,
    /// Decaying sums.
    groups: Box<[f32; GROUPS]>,
    samples: f32,
    /// Sequence numbers used.
    numbers: f32,
    elapsed: f32,
    unfaded: f32,
}

impl Habits {
    pub(super) fn new() -> Self {
        Self {
            pause: 0,
            groups: Box::new([0.0; GROUPS]),
            samples: 0.0,
            numbers: 0.0,
            elapsed: 0.0,
            unfaded: 0.0,
        }
    }

    /// Samples in a millisecond, or none while that is unknown.
    pub(super) fn rate(&self) -> f32 {
        if self.elapsed >= MEMORY / 4.0 { self.samples / self.elapsed } else { 0.0 }
    }

    pub(super) fn number_rate(&self) -> f32 {
        self.numbers / self.elapsed
    }

    pub(super) fn rate_of(&self, group: usize) -> f32 {
        self.groups[group] / self.elapsed
    }

    pub(super) fn observe(&mut self, records: &[Record], numbers: u32, elapsed: Ms) {
        self.learn(records.iter().map(|record| (group_of(record), 1.0)), numbers as f32, elapsed);
    }

    /// Takes the samples that groups have had in some time.
    pub(super) fn learn(&mut self, samples: impl Iterator<Item = (usize, f32)>, numbers: f32, elapsed: Ms) {
        self.unfaded += elapsed as f32;
        if self.unfaded >= FADING {
            let kept = MEMORY / (MEMORY + std::mem::take(&mut self.unfaded));
            let sums =
                self.groups.iter_mut().chain([&mut self.samples, &mut self.numbers, &mut self.elapsed]);
            // Left to dwindle, a sum would become subnormal, and slow to multiply.
            sums.for_each(|sum| *sum = if *sum > 1e-6 { *sum * kept } else { 0.0 });
        }
        self.elapsed += elapsed as f32;
        self.numbers += numbers;
        for (group, count) in samples {
            self.groups[group] += count;
            self.samples += count;
        }
    }
}
