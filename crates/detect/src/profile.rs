//! A target's traffic over four seconds, slice by slice, and the one-second spans in it.
//!
//! Slices are numbered from the start of the second two before the one being judged. The earlier seconds
//! give a span its past, and the later one shows what a host went on to do.

use std::ops::{Add, AddAssign, Mul, Range, Sub};

use floodwall_model::{Class, ClassSet, Limit, SLICES, Time, Volume};
use floodwall_sketch::Tally;

pub(crate) const SECONDS: usize = 4;
/// The place of the second being judged.
pub(crate) const JUDGED: usize = 2;
const LENGTH: usize = SECONDS * SLICES;
/// A span is named by the number of the slice after its last. These end in the second being judged.
pub(crate) const SPANS: Range<usize> = JUDGED * SLICES + 1..(JUDGED + 1) * SLICES + 1;
/// Every span that overlaps one of `SPANS`.
pub(crate) const NEARBY_SPANS: Range<usize> = SLICES + 1..LENGTH + 1;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Amount {
    pub(crate) packets: f64,
    pub(crate) bytes: f64,
    pub(crate) samples: f64,
}

impl Amount {
    /// As a multiple of one second's limit.
    pub(crate) fn load(self, limit: Limit) -> f64 {
        (self.packets / limit.pps as f64).max(self.bytes * 8.0 / limit.bps as f64)
    }

    pub(crate) fn volume(self) -> Volume {
        Volume { packets: self.packets.round() as u64, bytes: self.bytes.round() as u64 }
    }
}

impl From<Tally> for Amount {
    #[inline]
    fn from(Tally { count, samples }: Tally) -> Self {
        Self { packets: count.packets as f64, bytes: count.bytes as f64, samples: samples as f64 }
    }
}

impl Add for Amount {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self {
            packets: self.packets + other.packets,
            bytes: self.bytes + other.bytes,
            samples: self.samples + other.samples,
        }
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

    fn sub(self, other: Self) -> Self {
        self + other * -1.0
    }
}

impl Mul<f64> for Amount {
    type Output = Self;

    #[inline]
    fn mul(self, factor: f64) -> Self {
        Self { packets: self.packets * factor, bytes: self.bytes * factor, samples: self.samples * factor }
    }
}

/// Some traffic of one class, spread evenly over `first..=last`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Piece {
    /// `None` for a subnet's unlisted hosts.
    pub(crate) host: Option<std::net::IpAddr>,
    pub(crate) class: Class,
    pub(crate) first: u8,
    pub(crate) last: u8,
    pub(crate) amount: Amount,
    /// The collector and the arrival time. A compacted window has lost them, and the slices too, so its
    /// pieces count only in the span that is their whole second.
    pub(crate) source: Option<(u16, Time)>,
}

#[derive(Clone, Debug)]
pub(crate) struct Series {
    slices: [Amount; LENGTH],
    seconds: [Amount; SECONDS],
}

impl Default for Series {
    fn default() -> Self {
        Self { slices: [Amount::default(); LENGTH], seconds: Default::default() }
    }
}

impl Series {
    #[inline]
    pub(crate) fn add(&mut self, piece: &Piece) {
        let (first, last) = (usize::from(piece.first), usize::from(piece.last));
        if piece.source.is_none() {
            self.seconds[first / SLICES] += piece.amount;
        } else if first == last {
            self.slices[first] += piece.amount;
        } else {
            let share = piece.amount * (1.0 / (last - first + 1) as f64);
            self.slices[first..=last].iter_mut().for_each(|slice| *slice += share);
        }
    }

    pub(crate) fn spans(&self) -> Spans {
        Spans::of([self])
    }
}

/// Running sums of a series.
pub(crate) struct Spans {
    before: [Amount; LENGTH + 1],
    seconds: [Amount; SECONDS],
}

impl Spans {
    fn of<'a>(parts: impl IntoIterator<Item = &'a Series>) -> Self {
        let mut spans = Self { before: [Amount::default(); LENGTH + 1], seconds: Default::default() };
        for part in parts {
            spans.before[1..].iter_mut().zip(part.slices).for_each(|(sum, slice)| *sum += slice);
            spans.seconds.iter_mut().zip(part.seconds).for_each(|(sum, second)| *sum += second);
        }
        (1..=LENGTH).for_each(|end| spans.before[end] += spans.before[end - 1]);
        spans
    }

    /// The least that the span ending at `end` holds.
    pub(crate) fn span(&self, end: usize) -> Amount {
        let whole =
            if end.is_multiple_of(SLICES) { self.seconds[end / SLICES - 1] } else { Amount::default() };
        self.before[end] - self.before[end - SLICES] + whole
    }

    /// The likeliest traffic in some slices, taking compacted seconds to be even.
    pub(crate) fn estimate(&self, slices: Range<usize>) -> Amount {
        let listed = self.before[slices.end] - self.before[slices.start];
        slices.fold(listed, |sum, slice| sum + self.seconds[slice / SLICES] * (1.0 / SLICES as f64))
    }

    pub(crate) fn highest_load(&self, ends: Range<usize>, limit: Limit) -> f64 {
        ends.map(|end| self.span(end).load(limit)).fold(0.0, f64::max)
    }
}

/// A series for each class.
pub(crate) struct Profile {
    classes: [Option<Box<Series>>; Class::ALL.len()],
    /// When the newest record that ends in each slice arrived.
    arrived: [Time; LENGTH],
}

impl Default for Profile {
    fn default() -> Self {
        Self { classes: Default::default(), arrived: [Time::default(); LENGTH] }
    }
}

impl Profile {
    #[inline]
    pub(crate) fn add(&mut self, piece: &Piece) {
        self.classes[piece.class as usize].get_or_insert_default().add(piece);
        if let Some((_, arrived_at)) = piece.source {
            let slices = &mut self.arrived[usize::from(piece.first)..=usize::from(piece.last)];
            slices.iter_mut().for_each(|newest| *newest = arrived_at.max(*newest));
        }
    }

    /// The classes that have traffic.
    pub(crate) fn classes(&self) -> ClassSet {
        Class::ALL.into_iter().filter(|class| self.classes[*class as usize].is_some()).collect()
    }

    pub(crate) fn spans(&self, classes: ClassSet) -> Spans {
        Spans::of(classes.iter().filter_map(|class| self.classes[class as usize].as_deref()))
    }

    /// Each class's traffic in the span that ends at `end`.
    pub(crate) fn by_class(&self, end: usize) -> Vec<(Class, Volume)> {
        let volumes = self.classes().iter().map(|class| (class, self.spans(class.into()).span(end).volume()));
        volumes.filter(|(_, volume)| *volume != Volume::ZERO).collect()
    }

    pub(crate) fn arrived_at(&self, end: usize) -> Time {
        self.arrived[end - SLICES..end].iter().copied().max().unwrap_or_default()
    }
}

impl<'a> FromIterator<&'a Piece> for Profile {
    fn from_iter<I: IntoIterator<Item = &'a Piece>>(pieces: I) -> Self {
        let mut profile = Self::default();
        pieces.into_iter().for_each(|piece| profile.add(piece));
        profile
    }
}
