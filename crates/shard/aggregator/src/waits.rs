//! How long alarms have waited on their way from the collectors, whether in a link, a socket or the inbox.
//!
//! An alarm has its sender's monotonic time. The quickest of a connection's are taken not to have waited, so neither a path's own
//! delay, nor a wrong clock, nor a collector that reads late passes for this replica's lag.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwall_model::Instant;
use floodwall_wire::alarm::Alarm;

use crate::streams::CollectorId;

/// A path's delay is followed upwards by one part in so many of the time that passes.
const FOLLOWED_ONE_IN: i64 = 100;

struct Path {
    /// Its last alarm's number and time of sending, and when that would have come if it had not waited.
    sequence: u32,
    sent_ms: u32,
    due: Instant,
}

#[derive(Default)]
pub(crate) struct Waits {
    paths: BTreeMap<CollectorId, Path>,
    /// When the newest of all that have been taken in was due.
    newest: Instant,
    taken_at: Option<Instant>,
}

impl Waits {
    /// The new connection may be another process's, or take another path.
    pub(crate) fn handle_up(&mut self, collector: CollectorId) {
        self.paths.remove(&collector);
    }

    pub(crate) fn handle_alarm(&mut self, collector: CollectorId, alarm: &Alarm, now: Instant) {
        let due = self.paths.get(&collector).map_or(now, |last| {
            let us = 1000 * i64::from(alarm.sent_ms.wrapping_sub(last.sent_ms));
            now.min(Instant(last.due.0 + us + us / FOLLOWED_ONE_IN))
        });
        self.paths.insert(collector, Path { sequence: alarm.sequence, sent_ms: alarm.sent_ms, due });
        (self.newest, self.taken_at) = (self.newest.max(due), Some(now));
    }

    /// The number of the last alarm that a collector's present connection has brought.
    pub(crate) fn taken_through(&self, collector: CollectorId) -> Option<u32> {
        self.paths.get(&collector).map(|it| it.sequence)
    }

    /// How long the newest alarm had waited when the last one was taken. `None` unless one has come since the last call, as
    /// silence is no lag.
    pub(crate) fn poll_lag(&mut self) -> Option<Duration> {
        self.taken_at.take().map(|at| at - self.newest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lag after each of some alarms, which are given by their collector, and their times of sending and of arrival.
    fn lags<const N: usize>(alarms: [(CollectorId, u32, i64); N]) -> [u128; N] {
        let mut waits = Waits::default();
        let lags = alarms.map(|(collector, sent_ms, came_ms)| {
            waits.handle_alarm(collector, &Alarm { sent_ms, ..Alarm::default() }, Instant(1000 * came_ms));
            waits.poll_lag().unwrap().as_millis()
        });
        assert_eq!(waits.poll_lag(), None);
        lags
    }

    #[test]
    fn only_a_wait_beyond_the_quickest_alarms_is_lag_whatever_the_senders_clock_says() {
        for start in [0, 77_000, u32::MAX - 150] {
            let alarms = [(0, 5020), (100, 5100), (200, 5200), (300, 5701), (400, 5702)];
            assert_eq!(lags(alarms.map(|(ms, came)| (0, start.wrapping_add(ms), came))), [0, 0, 0, 400, 300]);
        }
    }

    #[test]
    fn one_collectors_slow_path_is_no_lag() {
        assert_eq!(lags([(0, 0, 0), (1, 0, 0), (0, 1000, 1000), (1, 100, 1010)]), [0, 0, 0, 10]);
    }

    #[test]
    fn a_path_that_has_become_longer_is_believed_in_the_end() {
        assert_eq!(lags([(0, 0, 0), (0, 1000, 1400), (0, 41_000, 41_400)]), [0, 390, 0]);
    }
}
