//! The test that tells a flood from the luck of random sampling.
//!
//! A router that samples one packet in `w` turns steady traffic into a Poisson count of samples, each of weight `w`.
//! A second's count can then be over the limit while the traffic on the wire is well under it. So a rule needs, beside
//! a crossing, some span whose samples would be too unlikely if the traffic were innocent. Samples of unequal weights,
//! with sum S and sum of squares Q, are tested as a Poisson count of S²/Q samples of weight Q/S.
//!
//! Innocent traffic is of three kinds, and a span must be unlikely from each:
//!
//! | innocent traffic | passes |
//! | --- | --- |
//! | [`YEARLY`]: 0.75 times the limit, 0.9 times from a worth of 150, and 0.95 times from 400 | less than once a year |
//! | [`MONTHLY`]: 0.85 times from a worth of 100 | less than once a month |
//! | the limit itself, if the span less its slack is longer than [`BRIEF_SECONDS`] | so lasting does not make traffic a flood |
//!
//! `journal/chance.md` and `journal/lasting-traffic.md` derive the constants and measure the rate of false blocks.

use std::collections::BTreeSet;
use std::ops::{Add, AddAssign, Mul, Sub};

/// The log-likelihood ratio that a span must reach.
pub const THRESHOLD: f64 = 20.0;
/// Spans under a second give luck the most tries, so they need this much more.
const SHORT_SPAN_COST: f64 = 2.0;
/// A burst of one second has no longer span to make up for its slack. So spans from a second to this many need this much less.
const BURST: (f64, f64) = (1.05, 1.0);
/// Pairs of a worth and the part of a limit that is innocent at it. Between them the part rises evenly, and it arrives a
/// little before the promised worth, so that an error in the measured worth matters little.
const YEARLY: [(f64, f64); 4] = [(100.0, INNOCENT_LOAD), (145.0, 0.9), (340.0, 0.9), (385.0, 0.95)];
/// The same for the load that is too near the owed floods to be told from them as surely.
const MONTHLY: [(f64, f64); 2] = [(90.0, INNOCENT_LOAD), (98.0, 0.85)];
/// The longest span, less its slack, that need not be unlikely from the limit itself. Floods that are owed a block in time need no longer.
const BRIEF_SECONDS: f64 = 3.3;
/// The ratio against the limit itself which longer spans must reach. At a worth of 5, a minute at 1.25 times gives 8.7.
const LASTING_THRESHOLD: f64 = 7.0;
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

    /// The log-likelihood ratio of their own rate over `seconds` against `innocent` times the limit.
    #[inline]
    fn ratio_against(self, innocent: f64, limit: f64, seconds: f64) -> f64 {
        surprise(self.sum / (limit * seconds), innocent) * self.bounded_worth(limit) * seconds
    }

    /// No sample weighs less than one, whatever rounding has done to the squares.
    #[inline]
    fn bounded_worth(self, limit: f64) -> f64 {
        self.worth(limit).clamp(0.0, limit)
    }

    /// The log-likelihood ratio of their own rate over `seconds` against the [`protected_load`]. The limit is in their unit.
    /// It weighs one explanation against another, and proves nothing by itself.
    #[inline]
    pub fn ratio(self, limit: f64, seconds: f64) -> f64 {
        if self.sum <= INNOCENT_LOAD * limit * seconds {
            return 0.0;
        }
        self.ratio_against(protected_load(self.bounded_worth(limit)), limit, seconds)
    }

    /// The same against the [`YEARLY`] load, which is the least that a proof needs.
    #[inline]
    pub fn yearly_ratio(self, limit: f64, seconds: f64) -> f64 {
        self.ratio_against(load_at(&YEARLY, self.bounded_worth(limit)), limit, seconds)
    }

    /// Such a ratio as it counts towards the [`THRESHOLD`] in a span of this length. It falls short of that unless the span is
    /// unlikely from every kind of innocent traffic.
    #[inline]
    pub fn evidence(self, limit: f64, seconds: f64) -> f64 {
        self.evidence_after(0.0, limit, seconds, || 0.0)
    }

    /// The same for a target whose traffic has a [`Self::usual_worth`]. `slack` gives that of the mean sample, in seconds. The
    /// samples that surely lie in the span may be those of so much less time.
    #[inline]
    pub fn evidence_after(
        self,
        usual_worth: f64,
        limit: f64,
        seconds: f64,
        slack: impl FnOnce() -> f64,
    ) -> f64 {
        if self.sum <= INNOCENT_LOAD * limit * seconds {
            return 0.0;
        }
        let worth = self.bounded_worth(limit).max(usual_worth);
        let ratio = self.ratio_against(load_at(&YEARLY, worth), limit, seconds);
        let evidence = match seconds {
            ..1.0 => (ratio - SHORT_SPAN_COST).max(0.0),
            _ if seconds <= BURST.0 => ratio * THRESHOLD / (THRESHOLD - BURST.1),
            _ => ratio,
        };
        if evidence < THRESHOLD {
            return evidence;
        }
        let mut lack =
            monthly_threshold(seconds) - self.ratio_against(load_at(&MONTHLY, worth), limit, seconds);
        let lasted = seconds - slack();
        if lasted > BRIEF_SECONDS {
            lack = lack.max(LASTING_THRESHOLD - self.ratio_against(1.0, limit, lasted));
        }
        if lack > 0.0 { THRESHOLD - lack } else { evidence }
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
}

/// About the least traffic beyond an innocent rate, in seconds at the limit, that takes some span from `evidence` to the
/// threshold. The shortest span needs the least.
pub fn shortfall(evidence: f64, worth: f64) -> f64 {
    let variance = INNOCENT_LOAD * SPANS_MS[0] as f64 / 1000.0 / worth;
    ((THRESHOLD.sqrt() - evidence.sqrt()) * (2.0 * variance).sqrt()).max(0.0)
}

/// The highest part of a limit of this worth at which steady traffic is blocked by chance less than once a month.
pub fn protected_load(worth: f64) -> f64 {
    load_at(&YEARLY, worth).max(load_at(&MONTHLY, worth))
}

/// The ratio that a span must reach against the [`MONTHLY`] load. Luck is allowed the most where floods have no sample to spare:
/// as the slowest of those at twice the limit cross it, and around a burst of one second.
fn monthly_threshold(seconds: f64) -> f64 {
    match seconds {
        0.55..=0.75 => 17.0,
        1.0..=1.05 => 16.0,
        _ => 19.0,
    }
}

#[inline]
fn load_at(curve: &[(f64, f64)], worth: f64) -> f64 {
    let rise = |pair: &[(f64, f64)]| {
        let ((from, low), (to, high)) = (pair[0], pair[1]);
        (high - low) * ((worth - from) / (to - from)).clamp(0.0, 1.0)
    };
    curve.windows(2).map(rise).fold(curve[0].1, f64::add)
}

/// The log-likelihood ratio of traffic at `load` times a limit against innocent traffic, for each sample of the limit.
fn surprise(load: f64, innocent: f64) -> f64 {
    if load > innocent { load * (load / innocent).ln() - load + innocent } else { 0.0 }
}

/// How many seconds an evenly paced flood at `load` times a limit takes to cross it and to beat chance. `None` if no
/// span that is tested can prove it.
pub fn seconds_to_prove(load: f64, worth: f64) -> Option<f64> {
    let passes =
        |lasted: f64, span: f64| Samples::of_packets(load * worth * lasted, 1.0).beat_chance(worth, span);
    let too_short = (THRESHOLD - BURST.1) / (surprise(load, INNOCENT_LOAD) * worth);
    let mut spans = spans_ms().map(|ms| ms as f64 / 1000.0).skip_while(|span| *span < too_short);
    let span = spans.find(|span| passes(*span, *span)).filter(|_| load > 1.0)?;
    let lasted = (1..=10).fold(span, |lasted, halvings| {
        let less = lasted - span / f64::from(1 << halvings);
        if passes(less, span) { less } else { lasted }
    });
    Some(lasted.max(1.0 / load))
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
            assert!(beats_chance(1.44, worth.into(), 1.0), "{worth}");
            assert!(beats_chance(1.49 / 1.05, worth.into(), 1.05), "{worth} with 50 ms of slack");
            assert!(beats_chance(2.0 * 1.975 / 3.3, worth.into(), 3.3), "{worth} with 1.3 s of slack");
        }
        for worth in 5..2000 {
            assert!(beats_chance(1.25, worth.into(), 50.0), "{worth}");
        }
    }

    #[test]
    fn innocent_traffic_never_does_however_long_it_lasts() {
        for ms in close_spans_ms().filter(|ms| *ms > 3300) {
            for worth in [5.0, 50.0, 100.0, 150.0, 400.0, 1e6] {
                assert!(!beats_chance(1.0, worth, ms as f64 / 1000.0), "{worth} for {ms} ms");
            }
        }
        assert!(!beats_chance(1.2, 50.0, 1.0), "60 samples where 37 are usual come every few minutes");
        assert!(beats_chance(1.2, 50.0, 8.0));
    }

    #[test]
    fn slack_does_not_count_as_time_that_a_flood_has_lasted() {
        let five_seconds = Samples::of_packets(5.0 * 1.25 * 1000.0, 1.0);
        let passes = |slack: f64| five_seconds.evidence_after(0.0, 1000.0, 6.0, || slack) >= THRESHOLD;
        assert_eq!([0.0, 1.0].map(passes), [false, true]);
    }

    #[test]
    fn the_protected_load_rises_with_the_worth() {
        let percents = [5.0, 90.0, 100.0, 150.0, 400.0, 1e6].map(|it| (100.0 * protected_load(it)).round());
        assert_eq!(percents, [75.0, 75.0, 85.0, 90.0, 95.0, 95.0]);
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
        assert_eq!(seconds_to_prove(2.0, 2.0).map(f64::round), Some(15.0));
        assert_eq!([seconds_to_prove(2.0, 0.4), seconds_to_prove(1.0, 1e6)], [None; 2]);
        assert_eq!((spans_ms().next(), spans_ms().last()), (Some(200), Some(60_000)));
    }
}
