//! A block's entry as a log keeps it, with where and when it came from.
//!
//! Logs are most of a replica's memory, and of what it moves through the caches. Nearly every entry is a few whole
//! samples, and shares its collector, its arrival and its sampling rate with thousands. Those three are a *stamp*,
//! which a window keeps once, and such an entry is *short*: one word. Any other takes two.

use std::hash::BuildHasher;
use std::net::IpAddr;

use floodwall_model::{Count, Epoch, Time};
use floodwall_sketch::{Entry, Kind, RATE_SLOTS, Slices, Tally, Unscaled};
use foldhash::fast::FixedState;
use indexmap::IndexSet;

use crate::room::Weight;

const LAG_STEP_MS: i64 = 250;
/// In an origin, above the collector.
const UNCOUNTED: u32 = 1 << 21;

/// Which collector a block came from, and how long after its window's start its records arrived there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Origin(u32);

impl Origin {
    /// Collectors from 2,047 up share a number, and lags are capped at 255 s.
    pub(crate) fn new(collector: u16, epoch: Epoch, arrived_at: Time) -> Self {
        let lag = arrived_at.ms_since(Time::start_of(epoch)).saturating_add(LAG_STEP_MS - 1) / LAG_STEP_MS;
        Self(u32::from(collector.min(2047)) << 10 | lag.clamp(0, 1023) as u32)
    }

    /// The same, for entries that are judged but are in no summary.
    pub(crate) fn uncounted(self) -> Self {
        Self(self.0 | UNCOUNTED)
    }

    #[inline]
    pub(crate) fn is_counted(self) -> bool {
        self.0 & UNCOUNTED == 0
    }

    pub(crate) fn collector(self) -> u16 {
        ((self.0 & !UNCOUNTED) >> 10) as u16
    }

    /// Rounded up to a quarter of a second.
    pub(crate) fn arrived_at(self, epoch: Epoch) -> Time {
        Time::start_of(epoch).plus_ms(i64::from(self.0 & 1023) * LAG_STEP_MS)
    }
}

/// The bucket of a host within its subnet.
#[inline]
pub(crate) fn bucket_of(address: IpAddr) -> u8 {
    match address {
        IpAddr::V4(address) => address.octets()[3],
        IpAddr::V6(address) => FixedState::default().hash_one(address.to_bits()) as u8,
    }
}

/// Some bits of an entry's first word: the lowest, and how many.
#[derive(Clone, Copy)]
struct Field(u32, u32);

impl Field {
    #[inline(always)]
    const fn of(self, word: u64) -> u64 {
        word >> self.0 & ((1 << self.1) - 1)
    }

    #[inline(always)]
    const fn with(self, value: u64) -> u64 {
        value << self.0
    }

    /// Not zero if the value is too large.
    #[inline(always)]
    const fn excess(self, value: u64) -> u64 {
        value >> self.1
    }
}

const BUCKET: Field = Field(0, 8);
const KIND: Field = Field(8, 5);
const LISTED: Field = Field(13, 1);
/// Its IPv6 address follows it in the log.
const ADDRESSED: Field = Field(14, 1);
const FIRST_SLICE: Field = Field(15, 5);
const LAST_SLICE: Field = Field(20, 5);
const IS_SHORT: Field = Field(25, 1);

/// The rest of a short entry. Bytes are unscaled.
mod short {
    use super::Field;

    /// In a batch, this is still the slot of the block's rate.
    pub(super) const STAMP: Field = Field(26, 14);
    pub(super) const RECORDS: Field = Field(40, 4);
    pub(super) const SAMPLES: Field = Field(44, 5);
    pub(super) const BYTES: Field = Field(49, 15);
}

/// The rest of any other.
mod long {
    use super::Field;

    pub(super) const ORIGIN: Field = Field(26, 22);
    /// Its tally does not fit, and the second word is its index in a list of large ones.
    pub(super) const IS_LARGE: Field = Field(48, 1);
    pub(super) const RECORDS: Field = Field(49, 7);
    pub(super) const SAMPLES: Field = Field(56, 8);
}

/// What the entries of one batch refer to.
#[derive(Default)]
pub(crate) struct Notes {
    pub(crate) origin: Origin,
    /// Whether the window has room for more stamps.
    pub(crate) may_shorten: bool,
    pub(crate) rates: [u64; RATE_SLOTS],
    pub(crate) large: Vec<Tally>,
}

/// An entry on its way into a log, without its address.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Packed {
    pub(crate) head: Head,
    /// Bytes above packets, or the index of a large tally. A log keeps this only if the entry is not short.
    amounts: u64,
}

impl Packed {
    #[inline(always)]
    pub(crate) fn new(entry: &Entry, unscaled: Option<Unscaled>, notes: &mut Notes) -> Self {
        let Tally { count: Count { records, packets, bytes }, samples } = entry.tally;
        let common = BUCKET.with(bucket_of(entry.address).into())
            | KIND.with(entry.kind.index() as u64)
            | LISTED.with(entry.listed.into())
            | FIRST_SLICE.with(entry.slices.first.into())
            | LAST_SLICE.with(entry.slices.last.into());
        let (amounts, excess) = (bytes << 32 | packets, (packets | bytes) >> 32);
        if let Some(Unscaled { slot, rate, bytes }) = unscaled
            && notes.may_shorten
            && excess
                | short::RECORDS.excess(records)
                | short::SAMPLES.excess(samples)
                | short::BYTES.excess(bytes)
                == 0
        {
            notes.rates[slot] = rate;
            let tally =
                short::RECORDS.with(records) | short::SAMPLES.with(samples) | short::BYTES.with(bytes);
            return Self {
                head: Head(common | IS_SHORT.with(1) | short::STAMP.with(slot as u64) | tally),
                amounts,
            };
        }
        let common = common | long::ORIGIN.with(notes.origin.0.into());
        if excess | long::RECORDS.excess(records) | long::SAMPLES.excess(samples) != 0 {
            notes.large.push(entry.tally);
            return Self {
                head: Head(common | long::IS_LARGE.with(1)),
                amounts: notes.large.len() as u64 - 1,
            };
        }
        Self { head: Head(common | long::RECORDS.with(records) | long::SAMPLES.with(samples)), amounts }
    }

    #[inline]
    pub(crate) fn weight(self, notes: &Notes) -> Weight {
        if self.head.is_large() {
            return notes.large[self.amounts as usize].count.volume().into();
        }
        Weight { packets: self.amounts as u32 as f32, bytes: (self.amounts >> 32) as u32 as f32 }
    }
}

/// An entry's first word.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Head(pub(crate) u64);

impl Head {
    #[inline]
    pub(crate) fn bucket(self) -> u8 {
        BUCKET.of(self.0) as u8
    }

    #[inline]
    pub(crate) fn listed(self) -> bool {
        LISTED.of(self.0) != 0
    }

    #[inline]
    pub(crate) fn kind(self) -> Kind {
        Kind::from_index(KIND.of(self.0) as usize)
    }

    #[inline]
    pub(crate) fn slices(self) -> Slices {
        Slices { first: FIRST_SLICE.of(self.0) as u8, last: LAST_SLICE.of(self.0) as u8 }
    }

    #[inline]
    pub(crate) fn addressed(self) -> Self {
        Self(self.0 | ADDRESSED.with(1))
    }

    #[inline]
    pub(crate) fn has_address(self) -> bool {
        ADDRESSED.of(self.0) != 0
    }

    /// How many words its entry has in a log, with this one.
    #[inline]
    pub(crate) fn words(self) -> usize {
        (2 - IS_SHORT.of(self.0) + 2 * ADDRESSED.of(self.0)) as usize
    }

    #[inline]
    fn is_short(self) -> bool {
        IS_SHORT.of(self.0) != 0
    }

    #[inline]
    fn is_large(self) -> bool {
        self.0 & (IS_SHORT.with(1) | long::IS_LARGE.with(1)) == long::IS_LARGE.with(1)
    }
}

/// What the entries of one log refer to.
#[derive(Clone, Default)]
pub(crate) struct Tables {
    /// Each is an origin and a sampling rate.
    stamps: IndexSet<(Origin, u64), FixedState>,
    large: Vec<Tally>,
    /// The stamp for each rate slot of the batch that is being added.
    batch_stamps: [u64; RATE_SLOTS],
}

impl Tables {
    pub(crate) fn has_room(&self) -> bool {
        short::STAMP.excess((self.stamps.len() + RATE_SLOTS) as u64) == 0
    }

    /// Must come before a batch's entries are taken in.
    pub(crate) fn begin(&mut self, notes: &Notes) {
        if notes.may_shorten {
            self.batch_stamps =
                notes.rates.map(|rate| self.stamps.insert_full((notes.origin, rate)).0 as u64);
        }
    }

    /// The words of one of the batch's entries.
    #[inline(always)]
    pub(crate) fn take_in(&mut self, Packed { head, amounts }: Packed, notes: &Notes) -> (Head, Option<u64>) {
        if head.is_short() {
            let slot = short::STAMP.of(head.0);
            let stamp = self.batch_stamps[slot as usize % RATE_SLOTS];
            return (Head(head.0 ^ short::STAMP.with(slot ^ stamp)), None);
        }
        if head.is_large() {
            self.large.push(notes.large[amounts as usize]);
            return (head, Some(self.large.len() as u64 - 1));
        }
        (head, Some(amounts))
    }

    #[inline]
    fn stamp(&self, head: Head) -> (Origin, u64) {
        self.stamps[short::STAMP.of(head.0) as usize]
    }

    #[inline]
    pub(crate) fn origin(&self, head: Head) -> Origin {
        if head.is_short() { self.stamp(head).0 } else { Origin(long::ORIGIN.of(head.0) as u32) }
    }

    /// The tally of the entry that `words` start with.
    #[inline]
    pub(crate) fn tally(&self, words: &[u64]) -> Tally {
        let head = Head(words[0]);
        if head.is_short() {
            let ((_, rate), samples) = (self.stamp(head), short::SAMPLES.of(head.0));
            let (records, bytes) = (short::RECORDS.of(head.0), short::BYTES.of(head.0) * rate);
            return Tally { count: Count { records, packets: samples * rate, bytes }, samples };
        }
        if head.is_large() {
            return self.large[words[1] as usize];
        }
        let count =
            Count { records: long::RECORDS.of(head.0), packets: words[1] % (1 << 32), bytes: words[1] >> 32 };
        Tally { count, samples: long::SAMPLES.of(head.0) }
    }
}
