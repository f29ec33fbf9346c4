//! The test that tells a flood from the luck of random sampling.
//!
//! A router that samples one packet in `w` turns steady traffic into a Poisson count of samples, each of weight `w`.
//! A second's count can then be over the limit while the traffic on the wire is well under it. So a rule needs, beside
//! a crossing, some span whose samples would be too unlikely if the traffic were innocent. Samples of unequal weights,
//! with sum S and sum of squares Q, are tested as a Poisson count of S²/Q samples of weight Q/S.
//!
//! `journal/chance.md` derives the constants and measures the rate of false blocks.

use std::collections::BTreeSet;
use std::ops::{Add, AddAssign, Mul, Sub};

/// The log-likelihood ratio that a span must reach.
pub const THRESHOLD: f64 = 20.0;
/// Spans under a second give luck the most tries, so they need this much more.
const SHORT_SPAN_COST: f64 = 2.0;
/// A burst of one second has no longer span to make up for its slack. So spans from a second to this many need this much less.
const BURST: (f64, f64) = (1.05, 1.0);
/// Traffic at this part of a limit is innocent, from this worth on. Between the two pairs the part rises evenly, so
/// that an error in the measured worth matters little.
const INNOCENT: [(f64, f64); 2] = [(INNOCENT_LOAD, 100.0), (0.9, 145.0)];
/// Traffic at this part of a limit is innocent at any worth.
pub const INNOCENT_LOAD: f64 = 0.75;
/// A flow record hides the sizes of its packets, so bytes are taken to come in packets of at least this many.
pub const FULL_PACKET_BYTES: f64 = 1500.0;
/// The shortest and the longest span that is tested, in milliseconds.
pub const SPANS_MS: [i64; 2] = [200, 60_000];
/// With a lower worth, a flood at twice the limit may take over three seconds to prove.
pub const ENOUGH_WORTH: f64 = 20.0;

/// The lengths of the spans to test, in milliseconds: every 50 ms up to 1.25 s, and then a fifth longer each time.
pub fn spans_ms() -> impl Iterator<Item = i64> {
    let next = |length: &i64| match *length {
        ..1250 => Some(length + 50),
        length => (length < SPANS_MS[1]).then(|| (length * 6 / 5 / 50 * 50).min(SPANS_MS[1])),
    };
    std::iter::successors(Some(SPANS_MS[0]), next)
}

/// The same and more, for samples with slack, since a span that is a little too short loses a whole turn of them. There is
/// one for every 50 ms up to 4 s, one for every second, and one for a second that does not start with a slice.
pub fn close_spans_ms() -> impl Iterator<Item = i64> {
    let close = (SPANS_MS[0]..4000).step_by(50).chain((4000..SPANS_MS[1]).step_by(1000)).chain([1025]);
    close.chain(spans_ms()).collect::<BTreeSet<_>>().into_iter()
}

/// Some samples in one unit, packets or bytes, scaled to the wire.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Samples {
    pub sum: f64,
    /// The sum of the squares of the samples' weights.
    pub squares: f64,
}

impl Samples {
    /// The packets of a record, which has `packets` before scaling.
    #[inline]
    pub fn of_packets(packets: f64, rate: f64) -> Self {
        Self { sum: packets * rate, squares: packets * rate * rate }
    }

    /// The bytes of a record, which has `bytes` in `packets` before scaling.
    #[inline]
    pub fn of_bytes(bytes: f64, packets: f64, rate: f64) -> Self {
        let size = (bytes / packets.max(1.0)).max(FULL_PACKET_BYTES);
        Self { sum: bytes * rate, squares: bytes * rate * size * rate }
    }

    /// How many samples like these a second at `limit` holds. The limit is in their unit.
    pub fn worth(self, limit: f64) -> f64 {
        limit * self.sum / self.squares
    }

    /// The log-likelihood ratio of their own rate over `seconds` against innocent traffic. The limit is in their unit.
    #[inline]
    pub fn ratio(self, usual_worth: f64, limit: f64, seconds: f64) -> f64 {
        let load = self.sum / (limit * seconds);
        if load <= INNOCENT_LOAD {
            return 0.0;
        }
        // No sample weighs less than one, whatever rounding has done to the squares.
        let worth = self.worth(limit).clamp(0.0, limit);
        surprise(load, innocent_load(worth.max(usual_worth))) * worth * seconds
    }

    /// That ratio as it counts towards the [`THRESHOLD`] in a span of this length.
    #[inline]
    pub fn evidence(self, limit: f64, seconds: f64) -> f64 {
        self.evidence_after(0.0, limit, seconds)
    }

    /// The same for a target whose traffic has a [`Self::usual_worth`].
    #[inline]
    pub fn evidence_after(self, usual_worth: f64, limit: f64, seconds: f64) -> f64 {
        let evidence = self.ratio(usual_worth, limit, seconds);
        match seconds {
            ..1.0 => (evidence - SHORT_SPAN_COST).max(0.0),
            _ if seconds <= BURST.0 => evidence * THRESHOLD / (THRESHOLD - BURST.1),
            _ => evidence,
        }
    }

    /// The worth of a target's whole known traffic if that has been near the limit, and otherwise zero. A lucky span has
    /// more than its share of heavy samples, so its own worth is too low to say how much traffic is innocent.
    pub fn usual_worth(self, limit: f64, seconds: f64) -> f64 {
        if self.sum > INNOCENT_LOAD * limit * seconds { self.worth(limit) } else { 0.0 }
    }

    /// Whether these are more than chance gives in `seconds` of innocent traffic.
    #[inline]
    pub fn beat_chance(self, limit: f64, seconds: f64) -> bool {
        self.evidence(limit, seconds) >= THRESHOLD
    }

    /// The highest limit, up to their own rate, against which they beat chance. It errs low by up to a thousandth of that rate.
    pub fn proved_rate(self, seconds: f64) -> f64 {
        let rate = self.sum / seconds;
        if rate < 1.0 || self.beat_chance(rate, seconds) {
            return rate.max(0.0);
        }
        (1..=10).fold(0.0, |proved, halvings| {
            let limit = proved + rate / f64::from(1 << halvings);
            if self.beat_chance(limit, seconds) { limit } else { proved }
        })
    }
}

/// About the least traffic beyond an innocent rate, in seconds at the limit, that takes some span from `evidence` to the
/// threshold. The shortest span needs the least.
pub fn shortfall(evidence: f64, worth: f64) -> f64 {
    let variance = INNOCENT_LOAD * SPANS_MS[0] as f64 / 1000.0 / worth;
    ((THRESHOLD.sqrt() - evidence.sqrt()) * (2.0 * variance).sqrt()).max(0.0)
}

fn innocent_load(worth: f64) -> f64 {
    let [(low, from), (high, to)] = INNOCENT;
    low + (high - low) * ((worth - from) / (to - from)).clamp(0.0, 1.0)
}

/// The log-likelihood ratio of traffic at `load` times a limit against innocent traffic, for each sample of the limit.
fn surprise(load: f64, innocent: f64) -> f64 {
    if load > innocent { load * (load / innocent).ln() - load + innocent } else { 0.0 }
}

/// How many seconds an evenly paced flood at `load` times a limit takes to cross it and to beat chance. `None` if no
/// span that is tested can prove it.
pub fn seconds_to_prove(load: f64, worth: f64) -> Option<f64> {
    let seconds = (THRESHOLD / (surprise(load, innocent_load(worth)) * worth)).max(1.0 / load);
    (load > 1.0 && seconds * 1000.0 <= SPANS_MS[1] as f64).then_some(seconds)
}

impl Add for Samples {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self { sum: self.sum + other.sum, squares: self.squares + other.squares }
    }
}

impl AddAssign for Samples {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sub for Samples {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        self + other * -1.0
    }
}

/// A part of the samples, or as many again. Their weights stay as they are.
impl Mul<f64> for Samples {
    type Output = Self;

    #[inline]
    fn mul(self, part: f64) -> Self {
        Self { sum: self.sum * part, squares: self.squares * part }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn beats_chance(load: f64, worth: f64, seconds: f64) -> bool {
        Samples::of_packets(load * worth * seconds, 1000.0).beat_chance(worth * 1000.0, seconds)
    }

    #[test]
    fn the_floods_that_must_be_blocked_beat_chance() {
        for worth in 20..2000 {
            assert!(beats_chance(2.0, worth.into(), 1.5), "{worth}");
        }
        // A burst that straddles the slices loses a little at its ends.
        for worth in 100..2000 {
            assert!(beats_chance(1.5 * 0.97, worth.into(), 1.0), "{worth}");
        }
    }

    #[test]
    fn innocent_traffic_never_does_however_long_it_lasts() {
        assert!(!beats_chance(0.75, 50.0, 60.0) && !beats_chance(0.9, 150.0, 60.0));
        assert!(!beats_chance(1.2, 50.0, 1.0), "60 samples where 37 are usual come every few minutes");
        assert!(beats_chance(1.2, 50.0, 4.0));
    }

    #[test]
    fn one_heavy_sample_among_light_ones_is_not_many() {
        let light = Samples::of_packets(1400.0, 100.0);
        assert!(!(light + Samples::of_packets(2.0, 128_000.0)).beat_chance(200_000.0, 1.0));
        assert!((light + Samples::of_packets(2560.0, 100.0)).beat_chance(200_000.0, 1.0));
    }

    #[test]
    fn bytes_are_worth_full_packets_or_larger_ones() {
        assert_eq!(Samples::of_bytes(640.0, 10.0, 1000.0).worth(150e6), 100.0);
        assert_eq!(Samples::of_bytes(18_000.0, 2.0, 1000.0).worth(90e6), 10.0);
    }

    #[test]
    fn a_limit_of_low_worth_takes_longer_and_at_last_cannot_be_proved() {
        assert_eq!(seconds_to_prove(2.0, 1000.0), Some(0.5));
        assert_eq!(seconds_to_prove(2.0, 2.0).map(f64::round), Some(14.0));
        assert_eq!([seconds_to_prove(2.0, 0.4), seconds_to_prove(1.0, 1e6)], [None; 2]);
        assert_eq!((spans_ms().next(), spans_ms().last()), (Some(200), Some(60_000)));
    }
}
