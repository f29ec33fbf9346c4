//! Traffic over time, and its sums over spans.

use std::hash::{BuildHasher, Hash};
use std::net::IpAddr;
use std::ops::{Add, AddAssign, Mul, Range, Sub};

use floodwall_model::chance::{FULL_PACKET_BYTES, Samples};
use floodwall_model::{Limit, Print, Volume};
use floodwall_wire::alarm::Tag;
use foldhash::fast::FixedState;
use ipnet::IpNet;

use super::feeds::FeedId;
use super::thin::Thin;
use super::{CollectorId, meter};
use crate::SECOND;

/// A slice's number, counted from a whole second near the detector's start.
pub(super) type Slice = i32;

/// Samples in packets and in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Amount(pub(super) [Samples; 2]);

/// A limit in packets and in bytes a second.
pub(super) fn units(limit: Limit) -> [f64; 2] {
    [limit.pps as f64, limit.bps as f64 / 8.0]
}

impl Amount {
    /// How many equal samples would be as exact. It is never zero.
    pub(super) fn samples(self) -> f64 {
        (self.0[0].sum.powi(2) / self.0[0].squares.max(1.0)).max(1e-9)
    }

    /// As a multiple of one second's limit, in whichever unit is nearer to it.
    #[inline]
    pub(super) fn load(self, [packets, bytes]: [f64; 2]) -> f64 {
        (self.0[0].sum / packets).max(self.0[1].sum / bytes)
    }

    /// What the true amount may be, so many standard deviations above the sampled one.
    pub(super) fn plus_deviations(self, deviations: f64) -> Self {
        Self(
            self.0
                .map(|samples| samples * (1.0 + deviations * samples.squares.sqrt() / samples.sum.max(1.0))),
        )
    }

    pub(super) fn volume(self) -> Volume {
        let [packets, bytes] = self.0.map(|samples| samples.sum.round() as u64);
        Volume { packets, bytes }
    }
}

impl Add for Amount {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self([self.0[0] + other.0[0], self.0[1] + other.0[1]])
    }
}

impl AddAssign for Amount {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sub for Amount {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self([self.0[0] - other.0[0], self.0[1] - other.0[1]])
    }
}

impl Mul<f64> for Amount {
    type Output = Self;

    #[inline]
    fn mul(self, part: f64) -> Self {
        Self([self.0[0] * part, self.0[1] * part])
    }
}

/// How much is still known of when some traffic came.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Age {
    /// It arrived in the last few seconds.
    Recent,
    /// It arrived earlier, and may have been added up by the tenth of a second.
    Past,
    /// It is the sum of a whole second, and counts only in the spans that hold all of that second.
    Second,
}

/// How heavy some samples are. It rises by two for each doubling of the sampling rate, and by one for jumbo frames.
///
/// A total has samples of any weight and slack, and so is tagged as doubted. If they were not, its grade says so.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Grade(u8);

impl Grade {
    const OF_TOTAL: u8 = 1 << 7;
    const THIN: u8 = 1 << 6;

    /// That of a total whose samples are evidence. Their mean slack is rounded up, so that few kinds are folded.
    pub(super) fn of_total(slack: u16, is_thin: bool) -> Self {
        let code = (4.0 * (f64::from(slack) + 1.0).log2()).ceil() as u8;
        Self(Self::OF_TOTAL | (u8::from(is_thin) * Self::THIN) | code.min(Self::THIN - 1))
    }

    /// Those two again, if it is of such a total.
    pub(super) fn as_total(self) -> Option<(f64, bool)> {
        let code = self.0.checked_sub(Self::OF_TOTAL)?;
        Some(((f64::from(code % Self::THIN) / 4.0).exp2() - 1.0, code >= Self::THIN))
    }

    #[inline]
    pub(super) fn of(rate: u32, packets: u64, bytes: u64) -> Self {
        let is_jumbo = bytes > packets.saturating_mul(2 * FULL_PACKET_BYTES as u64);
        Self(2 * rate.max(1).ilog2() as u8 + u8::from(is_jumbo))
    }
}

/// Some traffic of one kind, spread evenly over `first()..=last`. If it has slack, that is only its likely place.
#[derive(Clone, Copy, Debug)]
pub(super) struct Share {
    pub(super) last: Slice,
    pub(super) length: u16,
    /// By how many slices each packet's latest place lies after its earliest.
    pub(super) slack: u16,
    /// How many slices its interval has beside `first()..=last`, half of them on each side.
    pub(super) margin: u16,
    /// The slices of slack, at the start of the interval and at its end, that the test of chance leaves out.
    pub(super) caution: [u8; 2],
    pub(super) thin: Thin,
    pub(super) tag: Tag,
    pub(super) grade: Grade,
    pub(super) age: Age,
    /// Packets and bytes.
    pub(super) sums: [f32; 2],
    pub(super) squares: [f32; 2],
}

impl Share {
    #[inline]
    pub(super) fn new(slices: Range<Slice>, (tag, grade): (Tag, Grade), age: Age, amount: Amount) -> Self {
        let Amount([packets, bytes]) = amount;
        let (sums, squares) =
            ([packets.sum as f32, bytes.sum as f32], [packets.squares as f32, bytes.squares as f32]);
        Self {
            last: slices.end - 1,
            length: (slices.end - 1 - slices.start) as u16,
            slack: 0,
            margin: 0,
            caution: [0; 2],
            thin: Thin::NO,
            tag,
            grade,
            age,
            sums,
            squares,
        }
    }

    #[inline]
    pub(super) fn kind(&self) -> (Tag, Grade) {
        (self.tag, self.grade)
    }

    #[inline]
    pub(super) fn first(&self) -> Slice {
        self.last - Slice::from(self.length)
    }

    #[inline]
    pub(super) fn amount(&self) -> Amount {
        let of = |unit: usize| Samples { sum: self.sums[unit].into(), squares: self.squares[unit].into() };
        Amount([of(0), of(1)])
    }

    /// The same traffic, in another amount.
    pub(super) fn with(&self, amount: Amount) -> Self {
        let plain = Self::new(self.first()..self.last + 1, self.kind(), self.age, amount);
        Self { slack: self.slack, margin: self.margin, caution: self.caution, thin: self.thin, ..plain }
    }

    /// Its part from a slice on, if that slice cuts it in two and some of it has surely passed since.
    pub(super) fn cut_at(&self, from: Slice) -> Option<Self> {
        let length = u16::try_from(self.last - from).ok().filter(|length| *length < self.length)?;
        let part = Self { length, ..self.with(self.within(&(from..self.last + 1))) };
        (part.interval().end - Slice::from(self.slack) > from).then_some(part)
    }

    /// The same traffic as the test of chance takes it.
    pub(super) fn without_caution(&self) -> Self {
        let ([early, late], Range { start, end }) = (self.caution.map(u16::from), self.interval());
        let slices = start + Slice::from(early)..end - Slice::from(late);
        Self { slack: self.slack - early - late, ..Self::new(slices, self.kind(), self.age, self.amount()) }
    }

    /// All the slices in which any of it may have passed.
    #[inline]
    pub(super) fn interval(&self) -> Range<Slice> {
        self.first() - Slice::from(self.margin.div_ceil(2))..self.last + 1 + Slice::from(self.margin / 2)
    }

    /// Its packets at their earliest places and at their latest, less those that may have passed before `from`.
    pub(super) fn opened_and_closed(&self, from: Slice) -> Option<(Self, Self)> {
        let (Range { start, end }, slack) = (self.interval(), Slice::from(self.slack));
        let (first, end) = (start.max(from), end - slack);
        let amount = self.amount() * (f64::from(end - first) / f64::from(end - start));
        let at = |later: Slice| Self {
            thin: self.thin,
            ..Self::new(first + later..end + later, self.kind(), Age::Past, amount)
        };
        (first < end).then(|| (at(0), at(slack)))
    }

    /// The most of it that any one second holds, as a part of all.
    #[inline]
    pub(super) fn part_in_a_second(&self) -> f32 {
        (SECOND as f32 / (f32::from(self.length) + 1.0)).min(1.0)
    }

    /// What it adds to a span.
    #[inline]
    pub(super) fn within(&self, span: &Range<Slice>) -> Amount {
        let (slices, own) =
            ((self.last + 1).min(span.end) - self.first().max(span.start), Slice::from(self.length) + 1);
        let counts = slices == own || (slices > 0 && self.age != Age::Second);
        if counts { self.amount() * (f64::from(slices) / f64::from(own)) } else { Amount::default() }
    }
}

/// Adds up the shares that differ only in their amounts and have the same key. A carpet's million become a few thousand.
#[derive(Default)]
pub(super) struct Condensed<K> {
    sums: Vec<((u64, u64, K), Share, Amount)>,
    /// Places in `sums`, or past its end. Their number is a power of two.
    slots: Vec<u32>,
    /// How many shares have been added.
    pub(super) count: usize,
}

impl<K: Hash + Eq> Condensed<K> {
    #[inline]
    pub(super) fn add(&mut self, key: K, share: &Share) {
        let kind = u32::from(share.length) << 16 | u32::from(share.tag.0) << 8 | share.age as u32;
        let kind = u64::from(share.last.cast_unsigned()) << 32 | u64::from(kind);
        let rest = u64::from(share.slack) << 32 | u64::from(share.margin) << 16 | u64::from(share.grade.0);
        let rest = u64::from(u16::from_le_bytes(share.caution)) << 48 | u64::from(share.thin.0) << 8 | rest;
        if 4 * self.sums.len() >= self.slots.len() {
            self.grow();
        }
        let key = (kind, rest, key);
        let slot = self.slot(&key);
        match self.sums.get_mut(self.slots[slot] as usize) {
            Some((.., sum)) => *sum += share.amount(),
            None => {
                self.slots[slot] = self.sums.len() as u32;
                self.sums.push((key, *share, share.amount()));
            }
        }
        self.count += 1;
    }

    /// A key's slot, or the free one that it would get.
    #[inline]
    fn slot(&self, key: &(u64, u64, K)) -> usize {
        let (mut slot, mask) = (FixedState::default().hash_one(key) as usize, self.slots.len() - 1);
        while self.sums.get(self.slots[slot & mask] as usize).is_some_and(|(there, ..)| there != key) {
            slot = slot.wrapping_add(1);
        }
        slot & mask
    }

    #[cold]
    fn grow(&mut self) {
        self.slots = vec![u32::MAX; (4 * self.slots.len()).max(256)];
        self.sums.reserve_exact(self.slots.len() / 4 - self.sums.len());
        for place in 0..self.sums.len() {
            let slot = self.slot(&self.sums[place].0);
            self.slots[slot] = place as u32;
        }
    }

    pub(super) fn into_shares(self) -> impl Iterator<Item = (K, Share)> {
        self.sums.into_iter().map(move |((_, _, key), like, amount)| (key, like.with(amount)))
    }
}

impl Condensed<()> {
    pub(super) fn into_vec(self) -> Vec<Share> {
        self.into_shares().map(|((), share)| share).collect()
    }
}

/// Running sums of some shares over a range of slices. A share costs the same whatever its length.
pub(super) struct Series {
    pub(super) range: Range<Slice>,
    /// What lies before each slice.
    before: Vec<Amount>,
    /// The same for the shares that are whole seconds, by the second. Empty if there are none.
    seconds: Vec<Amount>,
}

impl Series {
    pub(super) fn new<'a>(range: Range<Slice>, shares: impl Iterator<Item = &'a Share>) -> Self {
        Self::above(None, range, shares)
    }

    /// The same, with another series of that range added in. That must have no whole seconds.
    pub(super) fn above<'a>(
        below: Option<&Self>,
        range: Range<Slice>,
        shares: impl Iterator<Item = &'a Share>,
    ) -> Self {
        // Until the end, each place holds the change in the traffic of a slice.
        let (mut before, mut seconds) = (vec![Amount::default(); range.len() + 2], Vec::new());
        let place = |slice: Slice| (slice - range.start) as usize;
        for share in shares.filter(|share| share.last >= range.start && share.first() < range.end) {
            if share.age == Age::Second && share.slack == 0 {
                seconds.resize(range.len() / SECOND as usize + 3, Amount::default());
                seconds[(second_of(share.last) - second_of(range.start)) as usize + 1] += share.amount();
                continue;
            }
            let each = match share.length {
                0 => share.amount(),
                length => share.amount() * (1.0 / (f64::from(length) + 1.0)),
            };
            before[place(share.first().max(range.start)) + 1] += each;
            let end = &mut before[place((share.last + 1).min(range.end)) + 1];
            *end = *end - each;
        }
        meter::count(6 * before.len());
        let (mut rate, mut sum) = (Amount::default(), Amount::default());
        let mut add_up = |change: Amount| {
            rate += change;
            sum += rate;
            sum
        };
        match below {
            Some(below) => {
                before.iter_mut().zip(&below.before).for_each(|(it, more)| *it = add_up(*it) + *more)
            }
            None => before.iter_mut().for_each(|it| *it = add_up(*it)),
        }
        for second in 1..seconds.len() {
            seconds[second] = seconds[second] + seconds[second - 1];
        }
        Self { range, before, seconds }
    }

    /// What lies before a slice, which must not be past the range's end. Whole seconds are left out.
    #[inline]
    pub(super) fn before(&self, slice: Slice) -> Amount {
        self.before[(slice - self.range.start).max(0) as usize]
    }

    /// What a span holds, of traffic in its likely places. It must end inside the range.
    #[inline]
    pub(super) fn span(&self, end: Slice, length: Slice) -> Amount {
        let (start, origin) = ((end - length).max(self.range.start), self.range.start);
        let sliced = self.before[(end - origin) as usize] - self.before[(start - origin) as usize];
        if self.seconds.is_empty() {
            return sliced;
        }
        let [from, to] =
            [start + SECOND - 1, end].map(|slice| (second_of(slice) - second_of(origin)) as usize);
        sliced + (self.seconds[to] - self.seconds[from.min(to)])
    }

    /// The ends of the spans, oldest first.
    pub(super) fn ends(&self) -> std::ops::RangeInclusive<Slice> {
        self.range.start + 1..=self.range.end
    }
}

#[inline]
pub(super) fn second_of(slice: Slice) -> i32 {
    slice.div_euclid(SECOND)
}

pub(super) fn slices_of(second: i32) -> Range<Slice> {
    second * SECOND..(second + 1) * SECOND
}

/// The slices from the first to the last of some shares, less those before `from`.
pub(super) fn extent(shares: &[Share], from: Slice) -> Range<Slice> {
    let start = shares.iter().map(|share| share.interval().start).min().unwrap_or(0).max(from);
    start..shares.iter().map(|share| share.interval().end).max().unwrap_or(0).max(start)
}

/// An exact sum, with where it came from.
#[derive(Clone, Copy, Debug)]
pub(super) struct Piece {
    pub(super) share: Share,
    pub(super) host: IpAddr,
    pub(super) collector: CollectorId,
    pub(super) feed: FeedId,
    /// The slices from its last to its arrival at the collector.
    pub(super) lag: i16,
    /// The slices from its sending to that arrival.
    pub(super) delay: u16,
    pub(super) print: Print,
}

impl Piece {
    /// The feed of a total, which is of all routers and of all the hosts of its log's prefix.
    pub(super) const TOTAL: FeedId = FeedId(u32::MAX);

    #[inline]
    pub(super) fn is_total(&self) -> bool {
        self.feed == Self::TOTAL
    }

    /// What it went to, given the prefix of its log.
    #[inline]
    pub(super) fn to(&self, log: IpNet) -> IpNet {
        if self.is_total() { log } else { self.host.into() }
    }

    pub(super) fn arrived(&self) -> Slice {
        self.share.last + Slice::from(self.lag)
    }

    pub(super) fn sent(&self) -> Slice {
        self.arrived() - Slice::from(self.delay)
    }
}
