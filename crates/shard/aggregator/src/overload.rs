//! Keeps a replica's alarms from growing old, whatever keeps it busy.
//!
//! A queue that is served in order only grows under overload, and work that is dropped at its end has been paid for by then. Processor
//! time cannot show that, since a thread that has a whole core may still need two. So a replica goes by its [lag](crate::waits), and is
//! *late* once that is long. Its collectors then keep their deltas, and it takes those again, in order, only as fast as it can without
//! being late. `journal/overload-by-age.md` has the measurements.

use std::ops::Range;
use std::time::Duration;

use floodwall_model::{Instant, Time};

use crate::Now;

/// A new flood waits twice: its signs do, and then its sums.
const LATE: Duration = Duration::from_millis(200);
/// It stays late for so long after its last such lag.
const HOLD: Duration = Duration::from_secs(3);
/// The most seconds of deltas that are taken in a second.
const FASTEST_PACE: f64 = 5.0;
/// By how much that pace rises in a second with time to spare: while the replica is late, and afterwards.
const RISES: [f64; 2] = [0.15, 1.5];
/// Deltas that have waited this long are left to be resent, so that later windows have their turn.
const LONGEST_DEFERRAL_MS: i64 = 60_000;

/// The deltas that wait at the collectors.
struct Deferral {
    /// Those that were read from this time on are wanted,
    from: Time,
    /// once they have waited so many seconds.
    wait: f64,
    pace: f64,
    advanced_at: Instant,
}

impl Deferral {
    /// `None` once no delta has to wait.
    fn advance(mut self, rise: f64, now: Now) -> Option<Self> {
        let elapsed = (now.instant - self.advanced_at).as_secs_f64();
        self.wait += elapsed * (1.0 - self.pace);
        (self.pace, self.advanced_at) = (FASTEST_PACE.min(self.pace + rise * elapsed), now.instant);
        if 1000.0 * self.wait > LONGEST_DEFERRAL_MS as f64 {
            (self.from, self.wait) = (now.time, 0.0);
        }
        // True time may step back.
        self.from = self.from.min(now.time);
        (self.wait >= 0.0).then_some(self)
    }
}

/// How a replica has fared in one round of its inbox.
#[derive(Clone, Copy)]
pub(crate) struct Round {
    /// `None` if no alarm came.
    pub(crate) lag: Option<Duration>,
    /// It has had no moment to spare for a while.
    pub(crate) is_behind: bool,
    /// Its traffic is so heavy that counting could delay a block.
    pub(crate) is_counting_dear: bool,
}

#[derive(Default)]
pub(crate) struct Overload {
    late_until: Option<Instant>,
    deferral: Option<Deferral>,
}

impl Overload {
    pub(crate) fn handle_round(&mut self, Round { lag, is_behind, is_counting_dear }: Round, now: Now) {
        self.late_until.take_if(|until| *until <= now.instant);
        let rise = if is_behind { 0.0 } else { RISES[usize::from(!self.is_late())] };
        self.deferral = self.deferral.take().and_then(|it| it.advance(rise, now));
        // With light traffic and time to spare, it would gain nothing by giving work up.
        if lag < Some(LATE) || !(is_behind || is_counting_dear) {
            return;
        }
        self.late_until = Some(now.instant + HOLD);
        if is_counting_dear {
            let new = Deferral { from: Time::default(), wait: 0.0, pace: 0.0, advanced_at: now.instant };
            self.deferral.get_or_insert(new).pace = 0.0;
        }
    }

    pub(crate) fn is_late(&self) -> bool {
        self.late_until.is_some()
    }

    /// Whether it is late, or has yet to catch up with its deltas. Whatever costs by the tick is then done less often.
    pub(crate) fn is_strained(&self) -> bool {
        self.is_late() || self.deferral.is_some()
    }

    /// See [`floodwall_wire::delta::Ack::only_read_in`].
    pub(crate) fn wanted_deltas(&self, now: Now) -> Option<Range<Time>> {
        self.deferral.as_ref().map(|it| it.from..now.time.plus_ms(-(1000.0 * it.wait) as i64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(1_800_000_000_000);

    /// Plays a replica that has so much of a second for each second's alarms, and half as much again for its deltas. Returns, for
    /// every 10 ms, its lag and for how long deltas have waited, in seconds.
    fn play(seconds: i64, load: impl Fn(i64) -> f64) -> Vec<(f64, f64)> {
        let (mut overload, mut lag, mut sent_until) = (Overload::default(), 0.0_f64, START);
        Vec::from_iter((10..=seconds * 1000).step_by(10).map(|ms| {
            let now = Now { instant: Instant(1000 * ms), time: START.plus_ms(ms) };
            let wanted = overload.wanted_deltas(now).unwrap_or(START..now.time);
            let deltas = wanted.end.ms_since(sent_until.max(wanted.start)).max(0) as f64 / 1000.0;
            sent_until = sent_until.max(wanted.end);
            lag = (lag + load(ms) * (0.01 + deltas / 2.0) - 0.01).max(0.0);
            let round = Round {
                lag: Some(Duration::from_secs_f64(lag)),
                is_behind: lag > 0.1,
                is_counting_dear: true,
            };
            overload.handle_round(round, now);
            (lag, now.time.ms_since(sent_until) as f64 / 1000.0)
        }))
    }

    #[test]
    fn alarms_never_wait_long_for_deltas_and_those_have_caught_up_ten_seconds_after_the_overload() {
        let all = play(45, |ms| if (5000..25_000).contains(&ms) { 0.9 } else { 0.25 });
        assert!(all.iter().all(|(lag, _)| *lag < 0.25));
        assert!(all[..500].iter().chain(&all[3500..]).all(|(_, wait)| *wait == 0.0));
        assert!(all[2500].1 > 10.0, "{:?}", all[2500]);
    }

    #[test]
    fn in_a_lasting_overload_deltas_get_the_time_that_is_left_and_none_waits_over_a_minute() {
        let all = play(300, |_| 0.85);
        assert!(all.iter().all(|(lag, wait)| *lag < 0.25 && *wait < 60.1));
        assert!(all[5000].1 < 40.0, "{:?}", all[5000]);
    }

    #[test]
    fn a_lag_makes_no_delta_wait_under_light_traffic_and_nothing_at_all_with_time_to_spare() {
        let after = |lag: Option<u64>, is_behind, is_counting_dear| {
            let (mut overload, now) = (Overload::default(), Now { instant: Instant(0), time: START });
            overload
                .handle_round(Round { lag: lag.map(Duration::from_secs), is_behind, is_counting_dear }, now);
            (overload.is_late(), overload.wanted_deltas(now).is_some())
        };
        assert_eq!([after(Some(1), false, false), after(None, true, true)], [(false, false); 2]);
        assert_eq!([after(Some(1), true, false), after(Some(1), false, true)], [(true, false), (true, true)]);
    }
}
