//! One remote clock's offset, from pings.
//!
//! The remote read its clock after the ping left and before the pong came back, so each round trip confines
//! the offset to an interval, with certainty. The estimate is the middle of the intersection of the recent
//! intervals. That pairs the quickest trip out with the quickest trip back, even from different pings, and
//! a delayed ping, whose interval is wide, changes nothing. An interval that misses the intersection
//! proves that a clock has stepped, and the older ones are dropped.
//!
//! Congestion can outlast the recent intervals, and is seldom the same both ways. So an earlier intersection
//! stays in force for as long as it is much narrower than the present one, and agrees with it. One that is itself in
//! doubt gives way to a calm path, however long that is.

use std::collections::VecDeque;

use floodwall_model::Instant;

/// Round trips that are kept.
const SAMPLES: usize = 12;
/// Old intervals widen by one part in this many, for drift. Faster drift is followed as small steps.
const DRIFT_DIVISOR: i64 = 10_000;
/// A longer round trip spanned a pause, and says too little to use.
pub(super) const MAX_ROUND_TRIP_US: i64 = 1_000_000;
/// The estimate is fit for use with an interval this narrow, or with this many round trips.
const SETTLED_WIDTH_US: i64 = 2000;
const SETTLED_SAMPLES: usize = 4;
/// An intersection that is wider by this much than an earlier one shows congestion.
const CONGESTED_US: i64 = 20_000;
/// The middle of a wider intersection may be off by 20 ms, and the errors of two hops and of a router's clock share
/// a window's margin of 50. That is likely only if the round trips are also often longer than it by this much: a
/// path that is merely long is taken to be even.
const DOUBTFUL_WIDTH_US: i64 = 40_000;
const DOUBTFUL_JITTER_US: i64 = 40_000;
/// A wide intersection needs this many, since fewer congested round trips can be alike by chance.
const WIDE_SAMPLES: usize = 8;
/// So many round trips that are alike are a reason to see at once whether congestion has ended.
const CALMED_SAMPLES: usize = 3;

#[derive(Default)]
pub(super) struct OffsetEstimator {
    /// Newest first.
    samples: VecDeque<Sample>,
    /// The intersection behind the last estimate.
    best: Option<Sample>,
    /// It goes back to round trips that were not congested.
    is_sure: bool,
    settled: Option<OffsetReading>,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Instant,
    low: i64,
    high: i64,
}

impl Sample {
    /// What this and an older interval allow together, if they agree.
    fn narrowed_by(self, older: Self) -> Option<Self> {
        let drift = (self.at.0 - older.at.0) / DRIFT_DIVISOR;
        let low = self.low.max(older.low.saturating_sub(drift));
        let high = self.high.min(older.high.saturating_add(drift));
        (low <= high).then_some(Self { low, high, ..self })
    }

    fn width(self) -> i64 {
        self.high - self.low
    }
}

/// A remote clock's offset, and when it was measured.
#[derive(Clone, Copy)]
pub(super) struct OffsetReading {
    pub(super) offset: i64,
    pub(super) at: Instant,
    /// It rests on more than congested round trips.
    pub(super) is_sure: bool,
}

impl OffsetEstimator {
    /// Takes in a round trip, and says whether more are needed soon: to have an estimate, or to end the doubt in one.
    pub(super) fn handle_pong(&mut self, sent: i64, remote: i64, now: Instant) -> bool {
        if !(0..=MAX_ROUND_TRIP_US).contains(&now.0.saturating_sub(sent)) {
            return true;
        }
        let mut all =
            Sample { at: now, low: remote.saturating_sub(now.0), high: remote.saturating_sub(sent) };
        self.samples.push_front(all);
        let mut agreeing = 0;
        for sample in self.samples.iter().take(SAMPLES) {
            let Some(both) = all.narrowed_by(*sample) else { break };
            (all, agreeing) = (both, agreeing + 1);
        }
        self.samples.truncate(agreeing);
        let needed = if all.width() <= DOUBTFUL_WIDTH_US { SETTLED_SAMPLES } else { WIDE_SAMPLES };
        let settled = all.width() <= SETTLED_WIDTH_US || agreeing >= needed;
        self.best = self.best.and_then(|best| all.narrowed_by(best));
        self.is_sure &= self.best.is_some();
        if settled {
            let is_calm = self.is_calm(all.width());
            let is_sure = |best: Sample| self.is_sure || self.is_calm(best.width());
            let is_narrower = |best: Sample| best.width() + CONGESTED_US < all.width();
            let earlier = self.best.filter(|best| match is_calm {
                true => is_narrower(*best) && is_sure(*best),
                false => is_narrower(*best) || self.is_sure,
            });
            self.is_sure = earlier.map_or(is_calm, is_sure);
            let best = *self.best.insert(earlier.unwrap_or(all));
            self.settled =
                Some(OffsetReading { offset: best.low.midpoint(best.high), at: now, is_sure: self.is_sure });
        }
        !settled || (!self.is_sure && self.seems_to_have_calmed())
    }

    /// Whether the last few round trips were alike. To hurry without that would give luck many more tries.
    fn seems_to_have_calmed(&self) -> bool {
        let widths = self.samples.iter().take(CALMED_SAMPLES).map(|sample| sample.width());
        widths.clone().max().zip(widths.min()).is_some_and(|(most, least)| most - least <= CONGESTED_US)
    }

    /// Whether the middle of an intersection this wide can be trusted, going by the recent round trips.
    fn is_calm(&self, width: i64) -> bool {
        let slow = self.samples.iter().filter(|sample| sample.width() > width + DOUBTFUL_JITTER_US);
        width <= DOUBTFUL_WIDTH_US || 3 * slow.count() < self.samples.len()
    }

    /// Gives no estimate until there are new round trips. What the old ones proved still narrows those.
    pub(super) fn handle_down(&mut self) {
        *self = Self { best: self.best, is_sure: self.is_sure, ..Self::default() };
    }

    /// The last estimate that was fit for use.
    pub(super) fn reading(&self) -> Option<OffsetReading> {
        self.settled
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trip(
        estimator: &mut OffsetEstimator,
        sent_ms: i64,
        out_ms: i64,
        back_ms: i64,
        offset_ms: i64,
    ) -> Option<i64> {
        let remote = (sent_ms + out_ms + offset_ms) * 1000;
        estimator.handle_pong(sent_ms * 1000, remote, Instant((sent_ms + out_ms + back_ms) * 1000));
        estimator.reading().map(|reading| (reading.offset + 500).div_euclid(1000))
    }

    #[test]
    fn the_quickest_trips_out_and_back_decide_though_no_ping_had_both() {
        let mut estimator = OffsetEstimator::default();
        assert_eq!(trip(&mut estimator, 0, 40, 90, 7000), None);
        trip(&mut estimator, 200, 75, 60, 7000);
        (0..5).for_each(|ping| _ = trip(&mut estimator, 400 + ping * 10, 120, 40, 7000));
        assert_eq!(trip(&mut estimator, 600, 45, 300, 7000), Some(7000));
    }

    #[test]
    fn a_step_is_followed_at_the_first_quick_ping_after_it() {
        let mut estimator = OffsetEstimator::default();
        assert_eq!(trip(&mut estimator, 0, 1, 1, 7000), Some(7000));
        assert_eq!(trip(&mut estimator, 500, 1, 1, -90_000), Some(-90_000));
    }

    #[test]
    fn a_minute_of_congestion_in_one_direction_does_not_move_the_estimate() {
        let mut estimator = OffsetEstimator::default();
        trip(&mut estimator, 0, 1, 1, 7000);
        for ping in 1..120 {
            let offset = trip(&mut estimator, ping * 500, 300, 20, 7000).unwrap();
            assert!((6995..=7005).contains(&offset), "{offset} after {ping} pings");
        }
    }

    #[test]
    fn an_estimate_from_congested_trips_alone_is_doubtful_and_one_from_a_long_path_is_not() {
        let (mut congested, mut long) = (OffsetEstimator::default(), OffsetEstimator::default());
        for ping in 0..20 {
            trip(&mut congested, ping * 500, 150 + ping % 3 * 70, 60, 7000);
            trip(&mut long, ping * 500, 150 + ping % 3 * 5, 150, 7000);
        }
        assert!(!congested.is_sure && long.is_sure);
        trip(&mut congested, 10_000, 10, 10, 7000);
        assert!(congested.is_sure);
    }

    #[test]
    fn jitter_on_a_long_path_leaves_doubt_unless_the_path_was_measured_before() {
        let (mut fresh, mut measured) = (OffsetEstimator::default(), OffsetEstimator::default());
        for ping in 0..8 {
            trip(&mut measured, ping * 500, 40, 40, 7000);
        }
        for ping in 8..40 {
            trip(&mut fresh, ping * 500, 80 + ping % 3 * 60, 10, 7000);
            trip(&mut measured, ping * 500, 45 + ping % 3 * 60, 40, 7000);
        }
        assert!(!fresh.is_sure && measured.is_sure);
    }

    #[test]
    fn doubt_ends_with_the_congestion_though_the_congested_path_was_shorter_than_the_calm_one() {
        let mut estimator = OffsetEstimator::default();
        for ping in 0..24 {
            let (out_ms, back_ms) = if ping % 2 == 0 { (22, 150) } else { (150, 22) };
            trip(&mut estimator, ping * 500, out_ms, back_ms, 7000);
        }
        assert!(!estimator.is_sure);
        for ping in 24..36 {
            trip(&mut estimator, ping * 500, 45, 45, 7000);
        }
        assert!(
            estimator
                .reading()
                .is_some_and(|reading| reading.is_sure && reading.offset.abs_diff(7_000_000) < 20_000)
        );
    }

    #[test]
    fn pings_are_hurried_when_congestion_seems_to_have_ended_and_not_before() {
        let mut estimator = OffsetEstimator::default();
        let mut hurries = |ping: i64, each_way_ms: i64| {
            let [sent, remote, back] = [0, 1, 2].map(|trips| (ping * 500 + trips * each_way_ms) * 1000);
            estimator.handle_pong(sent, remote, Instant(back))
        };
        let congested: Vec<bool> = (0..24).map(|ping| hurries(ping, 45 + ping % 4 * 40)).collect();
        assert!(!congested[WIDE_SAMPLES..].contains(&true));
        let calm: Vec<bool> = (24..36).map(|ping| hurries(ping, 45)).collect();
        assert!(calm[2] && !calm[11], "{calm:?}");
    }

    #[test]
    fn four_long_trips_give_no_estimate_since_congested_ones_can_be_alike_by_chance() {
        let mut estimator = OffsetEstimator::default();
        for ping in 0..4 {
            trip(&mut estimator, ping * 400, 250 + ping * 5, 50, 7000);
        }
        assert!(estimator.reading().is_none());
    }

    #[test]
    fn a_pong_read_after_a_pause_changes_nothing() {
        let mut estimator = OffsetEstimator::default();
        trip(&mut estimator, 0, 1, 1, 7000);
        assert_eq!(trip(&mut estimator, 500, 1, 800, 7000), Some(7000));
        assert_eq!(trip(&mut estimator, 2000, 1, 60_000, 7000), Some(7000));
    }
}
