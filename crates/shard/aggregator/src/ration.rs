//! Tells whether a replica that is behind has only a small part of a core.
//!
//! It then divides the rows with its siblings and starts no more threads. On whole cores that would delay blocks, so this one
//! decision goes by processor time, and not by [lag](crate::overload). `journal/overload-by-age.md` has the measurements.

use std::time::Duration;

use floodwall_model::Instant;

/// The detecting thread's part of a core is measured over this long, which is under half of the time that makes it behind:
/// with light traffic, and with heavy.
const MEASURED_OVER: [Duration; 2] = [Duration::from_millis(200), Duration::from_millis(100)];
/// It is behind once it has had no moment to spare for so many milliseconds. Heavy traffic leaves less time to be sure, since a
/// second of its whole alarms takes several on a ration. One that has lately been rationed most likely still is, and needs less.
const BEHIND_MS: [[u64; 2]; 2] = [[500, 250], [250, 150]];
/// With less than this, it is not merely waiting for its helpers, and they would have no more. That is believed for so long.
const RATIONED: (f64, Duration) = (0.35, Duration::from_secs(3));

pub(crate) struct Ration {
    /// The shard has so much traffic that counting it could delay a block.
    pub(crate) is_heavy: bool,
    /// When the present measurement began, and the thread's processor time until then.
    measured_from: (Instant, Duration),
    /// Its last two. One alone may be low for a pause.
    parts: [f64; 2],
    /// Whether it was behind at the end of each.
    were_behind: [bool; 2],
    rationed_at: Option<Instant>,
}

impl Ration {
    pub(crate) fn new(now: Instant, worked: Duration) -> Self {
        Self {
            is_heavy: false,
            measured_from: (now, worked),
            parts: [1.0; 2],
            were_behind: [false; 2],
            rationed_at: None,
        }
    }

    /// For how long the thread must have had no moment to spare to be behind.
    pub(crate) fn behind_after(&self, now: Instant) -> Duration {
        Duration::from_millis(
            BEHIND_MS[usize::from(self.is_heavy)][usize::from(self.was_lately_rationed(now))],
        )
    }

    /// `worked` tells the detecting thread's processor time so far.
    pub(crate) fn handle_time(&mut self, now: Instant, is_behind: bool, worked: impl FnOnce() -> Duration) {
        let (from, before) = self.measured_from;
        if now - from >= MEASURED_OVER[usize::from(self.is_heavy)] {
            self.measured_from = (now, worked());
            self.parts =
                [self.measured_from.1.saturating_sub(before).div_duration_f64(now - from), self.parts[0]];
            self.were_behind = [is_behind, self.were_behind[0]];
        }
        if is_behind && (self.were_behind == [true; 2] || self.was_lately_rationed(now)) {
            self.rationed_at = self.parts.iter().all(|part| *part < RATIONED.0).then_some(now);
        }
    }

    /// Of a core, as last measured.
    pub(crate) fn part(&self) -> f64 {
        self.parts[0]
    }

    pub(crate) fn is_rationed(&self, now: Instant) -> bool {
        self.rationed_at.is_some_and(|at| now - at < RATIONED.1)
    }

    pub(crate) fn was_lately_rationed(&self, now: Instant) -> bool {
        self.rationed_at.is_some_and(|at| now - at < 3 * RATIONED.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant(0) + Duration::from_millis(ms)
    }

    /// After half a second in which the thread has had this part of a core.
    fn measured(part: f64, is_behind: bool) -> Ration {
        let mut ration = Ration { is_heavy: true, ..Ration::new(at(0), Duration::ZERO) };
        ration.handle_time(at(500), is_behind, || Duration::from_millis(500).mul_f64(part));
        ration
    }

    #[test]
    fn under_heavy_traffic_a_replica_with_a_tenth_of_a_core_is_rationed_within_half_a_second() {
        let is_rationed = |is_heavy| {
            let mut ration = Ration::new(at(0), Duration::ZERO);
            ration.is_heavy = is_heavy;
            for ms in (0..500).step_by(20) {
                let busy_for = Duration::from_millis(ms);
                ration.handle_time(at(ms), busy_for >= ration.behind_after(at(ms)), || busy_for / 10);
            }
            ration.is_rationed(at(500))
        };
        assert_eq!([true, false].map(is_rationed), [true, false]);
    }

    #[test]
    fn a_replica_is_rationed_only_while_it_is_behind_with_a_small_part_of_a_core_and_for_a_while_after() {
        let is_rationed = |(first, next, is_behind, ms): (f64, f64, bool, u64)| {
            let mut ration = measured(first, is_behind);
            ration.handle_time(at(1000), is_behind, || Duration::from_millis(500).mul_f64(first + next));
            ration.is_rationed(at(ms))
        };
        let cases =
            [(0.1, 0.1, true, 3500), (0.1, 0.1, true, 4500), (0.1, 0.1, false, 1000), (1.0, 0.0, true, 1000)];
        assert_eq!(cases.map(is_rationed), [true, false, false, false]);
    }

    #[test]
    fn an_idle_replica_is_not_rationed_by_a_pause() {
        let mut ration = measured(0.01, false);
        ration.handle_time(at(5000), true, || Duration::from_millis(6));
        ration.handle_time(at(5200), false, || Duration::from_millis(50));
        assert!(!ration.is_rationed(at(5200)));
    }
}
