//! A piece of a sketch as it travels, and its encoding.
//!
//! Entries come in runs that share slices and an address family, mostly in order of address. Each starts
//! with a byte: a form in the high half and a class in the low half. The address follows as the gap from the
//! last one (IPv6: from the last /48, then the next 16 bits and the low 64, unless those repeat).
//! Most traffic is whole samples at one of a few sampling rates, so the short forms name a rate's
//! slot and give the amounts before scaling.

use std::hint::select_unpredictable;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use bytes::Bytes;
use floodwall_model::{Count, Epoch, SLICES};
use serde::{Deserialize, Serialize};

use crate::varint::{put, put_if, put_word, spell, take, take_or};
use crate::{Entry, Kind, Slices, Tally};

/// How many sampling rates a block can name.
pub const RATE_SLOTS: usize = 4;
/// Forms 0 to 3: one record of one sample. Bytes follow.
const SINGLE: u8 = 0;
/// Forms 4 to 7: as many records as samples. Samples and bytes follow.
const SAMPLES: u8 = 4;
/// Forms 8 to 11: records, samples and bytes follow.
const FLOWS: u8 = 8;
/// Records, samples, packets and bytes follow in full.
const GENERAL: u8 = 12;
/// The same, from a trusted source.
const TRUSTED: u8 = 13;
/// Not an entry: the next rate slot's rate follows.
const RATE: u8 = 14;
/// Not an entry: a run starts, IPv6 if the low half is 1. Its first and last slice follow.
const RUN_HEAD: u8 = 15 << 4;

/// In place of an IPv6 address's low 80 bits: they are those of the last entry in this run.
const SAME_LOW_BITS: u64 = 1 << 16;

/// What one collector adds to one window of one shard. Blocks add up in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub epoch: Epoch,
    /// The version of the plan under which it was counted, or [`Self::ECHO`].
    pub plan: u64,
    /// The exact sum of its entries.
    pub total: Count,
    /// How much this block raises the most that any one host can have in the unlisted counters.
    pub floor: Count,
    pub entries: Bytes,
}

/// A block's entries are cut short, make no sense, or do not add up to its total.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a sketch block is malformed")]
pub struct MalformedBlock;

/// What an entry was made of, if its packets are its samples times one of its block's rates.
#[derive(Clone, Copy, Debug)]
pub struct Unscaled {
    /// Which of the block's rates that is.
    pub slot: usize,
    pub rate: u64,
    pub bytes: u64,
}

impl Block {
    /// In place of a plan: these addresses have just moved to another shard, which counts them. Their old shard sees
    /// this one second too, so that it can judge the spans that begin before the move.
    pub const ECHO: u64 = u64::MAX;

    /// Whether it is for detection only, and belongs in no total.
    pub fn is_echo(&self) -> bool {
        self.plan == Self::ECHO
    }

    /// Calls `each` with the entries in turn. After an error, those that it was given must be discarded.
    pub fn decode(&self, mut each: impl FnMut(Entry)) -> Result<(), MalformedBlock> {
        self.decode_with_rates(|entry, _| each(entry))
    }

    /// The same, for a reader that stores entries unscaled.
    #[inline]
    pub fn decode_with_rates(&self, each: impl FnMut(Entry, Option<Unscaled>)) -> Result<(), MalformedBlock> {
        if decode(&self.entries, each) == Some(self.total) { Ok(()) } else { Err(MalformedBlock) }
    }
}

#[inline]
fn decode(input: &[u8], mut each: impl FnMut(Entry, Option<Unscaled>)) -> Option<Count> {
    let mut reader = Reader { input, rates: [0; RATE_SLOTS], known_rates: 0, total: Count::ZERO };
    while let [head, first, last, ref rest @ ..] = *reader.input {
        (head >= RUN_HEAD && first <= last && usize::from(last) < SLICES).then_some(())?;
        reader.input = rest;
        match head & 1 {
            0 => reader.run::<false>(Slices { first, last }, &mut each)?,
            _ => reader.run::<true>(Slices { first, last }, &mut each)?,
        }
    }
    reader.input.is_empty().then_some(reader.total)
}

struct Reader<'a> {
    input: &'a [u8],
    rates: [u64; RATE_SLOTS],
    known_rates: usize,
    total: Count,
}

impl Reader<'_> {
    /// Reads entries up to the next run.
    #[inline(always)]
    fn run<const IPV6: bool>(
        &mut self,
        slices: Slices,
        each: &mut impl FnMut(Entry, Option<Unscaled>),
    ) -> Option<()> {
        let (input, mut position, mut low) = (&mut self.input, 0u64, 0);
        while let [head @ ..RUN_HEAD, ref rest @ ..] = **input {
            *input = rest;
            let (form, step) = (head >> 4, take(input)?);
            if form == RATE {
                *self.rates.get_mut(self.known_rates)? = step;
                self.known_rates += 1;
                continue;
            }
            position = position.wrapping_add(step >> 1);
            let address = if IPV6 {
                let network = take(input)?;
                if network != SAME_LOW_BITS {
                    low = u128::from(network as u16) << 64 | u128::from(take(input)?);
                }
                IpAddr::V6(Ipv6Addr::from_bits(u128::from(position) << 80 | low))
            } else {
                IpAddr::V4(Ipv4Addr::from_bits(position as u32))
            };
            let (tally, unscaled) = if form < GENERAL {
                let slot = usize::from(form) % RATE_SLOTS;
                let records = take_or(input, form >= SAMPLES, 1)?;
                let samples = if form < FLOWS { records } else { take(input)? };
                let unscaled @ Unscaled { rate, bytes, .. } =
                    Unscaled { slot, rate: self.rates[slot], bytes: take(input)? };
                let (packets, bytes) = (samples.checked_mul(rate)?, bytes.checked_mul(rate)?);
                (Tally { count: Count { records, packets, bytes }, samples }, Some(unscaled))
            } else {
                let (records, samples) = (take(input)?, take(input)?);
                (
                    Tally { count: Count { records, packets: take(input)?, bytes: take(input)? }, samples },
                    None,
                )
            };
            self.total += tally.count;
            let kind = Kind::from_index(usize::from(head & 15) | usize::from(form == TRUSTED) << 4);
            each(Entry { address, listed: step & 1 == 0, kind, slices, tally }, unscaled);
        }
        Some(())
    }
}

/// Encodes one block at a time.
#[derive(Default)]
pub(crate) struct BlockWriter {
    bytes: Vec<u8>,
    total: Count,
    rates: Vec<u64>,
    run: Option<(Slices, bool)>,
    position: u64,
    low_bits: u128,
    /// Whether an unlisted entry was written.
    pub(crate) needs_floor: bool,
}

impl BlockWriter {
    pub(crate) fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    #[inline(always)]
    pub(crate) fn push(&mut self, entry: &Entry) {
        let run = (entry.slices, entry.address.is_ipv6());
        if self.run != Some(run) {
            self.bytes.extend([RUN_HEAD | u8::from(run.1), run.0.first, run.0.last]);
            (self.run, self.position, self.low_bits) = (Some(run), 0, 0);
        }
        let (Tally { count, samples }, unlisted) = (entry.tally, u64::from(!entry.listed));
        self.total += count;
        self.needs_floor |= !entry.listed;
        let unscaled = if entry.kind.trusted() { None } else { self.unscale(entry.tally) };
        let form = match unscaled {
            Some((slot, _)) if count.records != samples => FLOWS + slot,
            Some((slot, _)) => select_unpredictable(samples == 1, SINGLE, SAMPLES) + slot,
            None => GENERAL + u8::from(entry.kind.trusted()),
        };
        let head = u64::from(form << 4 | entry.kind.class() as u8);
        let (position, span) = match entry.address {
            IpAddr::V4(address) => (address.to_bits().into(), 1 << 32),
            IpAddr::V6(address) => ((address.to_bits() >> 80) as u64, 1 << 48),
        };
        let gap = position.wrapping_sub(std::mem::replace(&mut self.position, position)) & (span - 1);
        let (step, length) = spell(gap << 1 | unlisted);
        put_word(&mut self.bytes, (step << 8 | head, length + 1));
        if let IpAddr::V6(address) = entry.address {
            let low = address.to_bits() % (1 << 80);
            // Zeros are shorter in full.
            if std::mem::replace(&mut self.low_bits, low) == low && low != 0 {
                put(&mut self.bytes, SAME_LOW_BITS);
            } else {
                put(&mut self.bytes, (low >> 64) as u64);
                put(&mut self.bytes, low as u64);
            }
        }
        put_if(&mut self.bytes, form >= SAMPLES, count.records);
        if form >= FLOWS {
            put(&mut self.bytes, samples);
        }
        match unscaled {
            Some((_, bytes)) => put(&mut self.bytes, bytes),
            None => [count.packets, count.bytes].into_iter().for_each(|amount| put(&mut self.bytes, amount)),
        }
    }

    /// The slot of a rate that scales the tally's samples and divides its bytes, if there is or can be one, and the
    /// bytes before scaling.
    #[inline(always)]
    fn unscale(&mut self, Tally { count, samples }: Tally) -> Option<(u8, u64)> {
        let scales = |rate: &u64| rate.checked_mul(samples) == Some(count.packets);
        let slot = match self.rates.iter().position(scales) {
            Some(slot) => slot,
            // Only a lone record shows a true rate: a sum over several rates would waste the slot.
            None if self.rates.len() == RATE_SLOTS || (count.records != 1 && !self.rates.is_empty()) => {
                return None;
            }
            None => {
                self.add_rate(count.packets.checked_div(samples).filter(|rate| *rate != 0).filter(scales)?)
            }
        };
        let rate = self.rates[slot];
        count.bytes.is_multiple_of(rate).then_some((slot as u8, count.bytes / rate))
    }

    #[cold]
    fn add_rate(&mut self, rate: u64) -> usize {
        self.bytes.push(RATE << 4);
        put(&mut self.bytes, rate);
        self.rates.push(rate);
        self.rates.len() - 1
    }

    /// Ends the block and keeps the buffer for the next.
    pub(crate) fn finish(&mut self, epoch: Epoch, plan: u64, floor: Count) -> Block {
        let block =
            Block { epoch, plan, total: self.total, floor, entries: Bytes::copy_from_slice(&self.bytes) };
        self.bytes.clear();
        self.rates.clear();
        (self.total, self.run, self.needs_floor) = (Count::ZERO, None, false);
        block
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn entry() -> impl Strategy<Value = Entry> {
        let amount = || prop_oneof![0..3u64, (0..4u64).prop_map(|n| n * 1000), any::<u64>()];
        let alike =
            (0..2u16, 0..2u16).prop_map(|(site, host)| IpAddr::from([0x2001, 0, site, host, 0, 0, 0, host]));
        let address = prop_oneof![any::<IpAddr>(), alike];
        let tally =
            (amount(), amount(), amount(), amount()).prop_map(|(records, packets, bytes, samples)| Tally {
                count: Count { records, packets, bytes },
                samples,
            });
        (address, any::<bool>(), 0..Kind::COUNT, 0..2u8, tally).prop_map(
            |(address, listed, kind, first, tally)| Entry {
                address,
                listed,
                kind: Kind::from_index(kind),
                slices: Slices { first, last: 19 },
                tally,
            },
        )
    }

    proptest! {
        #[test]
        fn any_entries_come_back_as_written(entries in prop::collection::vec(entry(), 0..40)) {
            let mut writer = BlockWriter::default();
            entries.iter().for_each(|entry| writer.push(entry));
            let mut decoded = Vec::new();
            prop_assert_eq!(writer.finish(0, 0, Count::ZERO).decode(|entry| decoded.push(entry)), Ok(()));
            prop_assert_eq!(decoded, entries);
        }

        #[test]
        fn arbitrary_bytes_never_pass_for_a_total(bytes in any::<Vec<u8>>()) {
            let total = Count { records: 123_456_789, packets: 987_654_321, bytes: 1 };
            let block = Block { epoch: 0, plan: 0, total, floor: Count::ZERO, entries: bytes.into() };
            prop_assert_eq!(block.decode(drop), Err(MalformedBlock));
        }
    }
}
