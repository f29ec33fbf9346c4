//! One remote clock's offset, from pings.
//!
//! The remote read its clock after the ping left and before the pong came back, so each round trip confines
//! the offset to an interval, with certainty. The estimate is the middle of the intersection of the recent
//! intervals. That pairs the quickest trip out with the quickest trip back, even from different pings, and
//! a delayed ping, whose interval is wide, changes nothing. An interval that misses the intersection
//! proves that a clock has stepped, and the older ones are dropped.

use std::collections::VecDeque;

use floodwall_model::Instant;

/// Round trips that are kept.
const SAMPLES: usize = 12;
/// Old intervals widen by one part in this many, for drift. Faster drift is followed as small steps.
const DRIFT_DIVISOR: i64 = 10_000;
/// A longer round trip spanned a pause, and says too little to use.
const MAX_ROUND_TRIP_US: i64 = 1_000_000;
/// The estimate is fit for use with an interval this narrow, or with this many round trips.
const SETTLED_WIDTH_US: i64 = 2000;
const SETTLED_SAMPLES: usize = 4;

#[derive(Default)]
pub(super) struct Gauge {
    /// Newest first.
    samples: VecDeque<Sample>,
    settled: Option<Reading>,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Instant,
    low: i64,
    high: i64,
}

/// A remote clock's offset, and when it was measured.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub(super) offset: i64,
    pub(super) at: Instant,
}

impl Gauge {
    /// Takes in a round trip, and says whether more are needed soon.
    pub(super) fn handle_pong(&mut self, sent: i64, remote: i64, now: Instant) -> bool {
        if !(0..=MAX_ROUND_TRIP_US).contains(&now.0.saturating_sub(sent)) {
            return true;
        }
        let (mut low, mut high) = (remote.saturating_sub(now.0), remote.saturating_sub(sent));
        self.samples.push_front(Sample { at: now, low, high });
        let mut agreeing = 0;
        for sample in self.samples.iter().take(SAMPLES) {
            let drift = (now.0 - sample.at.0) / DRIFT_DIVISOR;
            let both =
                (low.max(sample.low.saturating_sub(drift)), high.min(sample.high.saturating_add(drift)));
            if both.0 > both.1 {
                break;
            }
            (low, high) = both;
            agreeing += 1;
        }
        self.samples.truncate(agreeing);
        let settled = high - low <= SETTLED_WIDTH_US || agreeing >= SETTLED_SAMPLES;
        if settled {
            self.settled = Some(Reading { offset: low.midpoint(high), at: now });
        }
        !settled
    }

    /// The last estimate that was fit for use.
    pub(super) fn reading(&self) -> Option<Reading> {
        self.settled
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trip(gauge: &mut Gauge, sent_ms: i64, out_ms: i64, back_ms: i64, offset_ms: i64) -> Option<i64> {
        let remote = (sent_ms + out_ms + offset_ms) * 1000;
        gauge.handle_pong(sent_ms * 1000, remote, Instant((sent_ms + out_ms + back_ms) * 1000));
        gauge.reading().map(|reading| (reading.offset + 500).div_euclid(1000))
    }

    #[test]
    fn the_quickest_trips_out_and_back_decide_though_no_ping_had_both() {
        let mut gauge = Gauge::default();
        assert_eq!(trip(&mut gauge, 0, 40, 90, 7000), None);
        trip(&mut gauge, 200, 75, 60, 7000);
        trip(&mut gauge, 400, 120, 40, 7000);
        assert_eq!(trip(&mut gauge, 600, 45, 300, 7000), Some(7000));
    }

    #[test]
    fn a_step_is_followed_at_the_first_quick_ping_after_it() {
        let mut gauge = Gauge::default();
        assert_eq!(trip(&mut gauge, 0, 1, 1, 7000), Some(7000));
        assert_eq!(trip(&mut gauge, 500, 1, 1, -90_000), Some(-90_000));
    }

    #[test]
    fn a_pong_read_after_a_pause_changes_nothing() {
        let mut gauge = Gauge::default();
        trip(&mut gauge, 0, 1, 1, 7000);
        assert_eq!(trip(&mut gauge, 500, 1, 800, 7000), Some(7000));
        assert_eq!(trip(&mut gauge, 2000, 1, 60_000, 7000), Some(7000));
    }
}
