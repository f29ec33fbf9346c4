//! Makes questions about counts wait while detection is starved of processor time.
//!
//! They are answered on other threads. That costs detection nothing while it has a core to itself. But where the whole
//! process is rationed, each of those threads gets as much as the one that detects.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::Instant;

/// The detecting thread's part of a core is measured over this long, which is under half of the time that makes it behind:
/// with light traffic, and with heavy.
const MEASURED_OVER: [Duration; 2] = [Duration::from_millis(200), Duration::from_millis(100)];
/// It is behind once it has had no moment to spare for so many milliseconds. Heavy traffic leaves less time to be sure, since a
/// second of its whole alarms takes several on a ration. One that has lately been rationed most likely still is, and needs less.
const BEHIND_MS: [[u64; 2]; 2] = [[500, 250], [250, 150]];
/// If it is behind with less than this part, it is starved.
const OWN_CORE: f64 = 0.75;
/// With less than this, it is not merely waiting for its helpers, and they would have no more. That is believed for so long.
const RATIONED: (f64, Duration) = (0.35, Duration::from_secs(3));
/// A controller has turned to another replica by then.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// It is held until its question has been answered.
pub(crate) type Turn = Arc<()>;

pub(crate) struct Turns<Q> {
    waiting: VecDeque<(Instant, Q)>,
    at_work: Turn,
    is_heavy: bool,
    /// When the present measurement began, and the thread's processor time until then.
    measured_from: (Instant, Duration),
    /// Its last two. One alone may be low for a pause.
    parts: [f64; 2],
    /// Whether it was behind at the end of each.
    were_behind: [bool; 2],
    rationed_at: Option<Instant>,
    starved_at: Option<Instant>,
}

impl<Q> Turns<Q> {
    pub(crate) fn new(now: Instant, worked: Duration) -> Self {
        let (waiting, at_work, starved_at) = Default::default();
        Self {
            waiting,
            at_work,
            is_heavy: false,
            measured_from: (now, worked),
            parts: [1.0; 2],
            were_behind: [false; 2],
            rationed_at: None,
            starved_at,
        }
    }

    /// Says whether the shard has so much traffic that counting it could delay a block. If not, no question waits.
    pub(crate) fn set_heavy(&mut self, is_heavy: bool) {
        self.is_heavy = is_heavy;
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
        if is_behind && self.parts[0] < OWN_CORE {
            self.starved_at = Some(now);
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

    pub(crate) fn push(&mut self, question: Q, now: Instant) {
        self.waiting.push_back((now, question));
    }

    /// The next question that is to be answered, or with no turn to be refused. Under heavy traffic, none has a turn
    /// while the thread is starved or rationed. Then one has, and one more at once for each second since, as the ration may
    /// still be short.
    pub(crate) fn poll(&mut self, now: Instant) -> Option<(Q, Option<Turn>)> {
        let at_work = Arc::strong_count(&self.at_work) as u32 - 1;
        let has_time = !self.is_rationed(now)
            && self.starved_at.is_none_or(|at| now - at > Duration::from_secs(1) * at_work);
        let has_room = has_time || !self.is_heavy;
        let (_, question) = self.waiting.pop_front_if(|(at, _)| has_room || now - *at >= LONGEST_WAIT)?;
        Some((question, has_room.then(|| self.at_work.clone())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant(0) + Duration::from_millis(ms)
    }

    /// Five questions, after half a second in which the thread has had this part of a core.
    fn asked(part: f64, is_behind: bool) -> Turns<u8> {
        let mut turns = Turns::new(at(0), Duration::ZERO);
        turns.set_heavy(true);
        turns.handle_time(at(500), is_behind, || Duration::from_millis(500).mul_f64(part));
        (0..5).for_each(|question| turns.push(question, at(500)));
        turns
    }

    fn poll_all(turns: &mut Turns<u8>, ms: u64) -> Vec<Option<Turn>> {
        std::iter::from_fn(|| turns.poll(at(ms))).map(|(_, turn)| turn).collect()
    }

    #[test]
    fn no_question_waits_at_a_replica_that_is_idle_or_is_behind_on_a_core_of_its_own() {
        for (part, is_behind) in [(0.05, false), (0.95, true)] {
            assert_eq!(poll_all(&mut asked(part, is_behind), 500).iter().flatten().count(), 5);
        }
    }

    #[test]
    fn a_starved_replica_answers_at_once_what_costs_little() {
        let mut turns = asked(0.05, true);
        turns.set_heavy(false);
        assert_eq!(poll_all(&mut turns, 500).iter().flatten().count(), 5);
    }

    #[test]
    fn under_heavy_traffic_a_replica_with_a_tenth_of_a_core_is_rationed_within_half_a_second() {
        let is_rationed = |is_heavy| {
            let mut turns = Turns::<u8>::new(at(0), Duration::ZERO);
            turns.set_heavy(is_heavy);
            for ms in (0..500).step_by(20) {
                let busy_for = Duration::from_millis(ms);
                turns.handle_time(at(ms), busy_for >= turns.behind_after(at(ms)), || busy_for / 10);
            }
            turns.is_rationed(at(500))
        };
        assert_eq!([true, false].map(is_rationed), [true, false]);
    }

    #[test]
    fn a_starved_replica_counts_for_nobody_and_refuses_after_a_second() {
        let mut turns = asked(0.05, true);
        assert!(poll_all(&mut turns, 500).is_empty());
        turns.handle_time(at(1500), true, || Duration::from_millis(75));
        assert_eq!(poll_all(&mut turns, 1500), [None, None, None, None, None]);
    }

    #[test]
    fn a_replica_is_rationed_only_while_it_is_behind_with_a_small_part_of_a_core_and_for_a_while_after() {
        let is_rationed = |(first, next, is_behind, ms): (f64, f64, bool, u64)| {
            let mut turns = asked(first, is_behind);
            turns.handle_time(at(1000), is_behind, || Duration::from_millis(500).mul_f64(first + next));
            turns.is_rationed(at(ms))
        };
        let cases =
            [(0.1, 0.1, true, 3500), (0.1, 0.1, true, 4500), (0.1, 0.1, false, 1000), (1.0, 0.0, true, 1000)];
        assert_eq!(cases.map(is_rationed), [true, false, false, false]);
    }

    #[test]
    fn an_idle_replica_is_not_rationed_by_a_pause() {
        let mut turns = asked(0.01, false);
        turns.handle_time(at(5000), true, || Duration::from_millis(6));
        turns.handle_time(at(5200), false, || Duration::from_millis(50));
        assert!(!turns.is_rationed(at(5200)));
    }

    #[test]
    fn once_it_has_caught_up_it_answers_one_at_a_time_and_then_ever_more() {
        let mut turns = asked(0.05, true);
        for ms in 550..554 {
            turns.handle_time(at(ms), false, || unreachable!());
            assert_eq!(poll_all(&mut turns, ms).iter().flatten().count(), 1);
        }
        (0..4).for_each(|question| turns.push(question, at(3000)));
        assert_eq!(poll_all(&mut turns, 3000).iter().flatten().count(), 3);
    }
}
