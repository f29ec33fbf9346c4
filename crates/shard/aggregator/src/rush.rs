//! Lets a second thread search and count while the replica's own detects, when messages come faster than one thread takes them singly.
//!
//! The detector gets each alarm only after its clues have been searched, and in the order of their coming. Deltas wait until it has work of
//! its own, so that counting delays a crossing by only a few of them. That makes a delta later than the alarms that came after it, which the
//! network's bulk lane does too. But none overtakes an alarm, or a new copy's parcels would count before its clues had shown what it is.
//!
//! A rush begins only when the inbox outlasts its time, and work takes none in a simulation. So those have no rush, and stay repeatable.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use floodwall_model::{Instant, NodeName};
use floodwall_sketch::Sketch;
use floodwall_wire::alarm::Alarm;
use floodwall_wire::delta::Delta;
use rayon_core::{ThreadPool, ThreadPoolBuilder};
use smallvec::SmallVec;

use crate::Now;
use crate::counting::{Counting, Searched};
use crate::dual::{MOST_TICKS, merged};

/// With fewer feeds than this, searching and counting take too little of the time to be worth a thread.
const FEWEST_FEEDS: usize = 1_000;
/// A rush begins when the inbox has not been emptied for this long. Two threads wait for each other, so one is quicker while it keeps up.
const BEGINS_AFTER: Duration = Duration::from_millis(50);
/// It ends when the two together have had less than this part of a core for so long.
const ENDS: (f64, Duration) = (0.8, Duration::from_secs(2));
/// A batch of alarms has so many signs, sums and clues, which take a millisecond or two. Beyond so many batches, they wait in the inbox.
const BATCH: usize = 4_096;
const MOST_BATCHES: usize = 64;
/// So many deltas are worth waking the thread for, and it counts as many however soon the detector is done.
const FEW_DELTAS: usize = 8;
/// Detection waits for a delta that has waited this long, or while so many bytes do. A much later one would pass for a handover.
const OVERDUE: (Duration, usize) = (Duration::from_millis(250), 64 << 20);
/// A replica has time to spare if it comes round to an empty inbox this soon, and no delta has waited ten times as long.
const PROMPT: Duration = Duration::from_millis(10);

/// What the second thread does however soon the detector is done.
#[derive(Clone, Copy)]
pub(crate) enum Shift {
    Batch,
    Review,
}

struct Waiting {
    from: NodeName,
    alarm: Alarm,
    /// Its clues have been searched together with an earlier alarm's.
    is_searched: bool,
}

/// The alarms that are not yet ready for the detector.
#[derive(Default)]
struct Alarms {
    waiting: VecDeque<Waiting>,
    /// How many have gone on.
    passed: u64,
    work: usize,
}

fn work_of(alarm: &Alarm) -> usize {
    1 + alarm.sign_count() + alarm.sum_count() + alarm.clues.len()
}

impl Alarms {
    /// Searches the oldest, with the clues of its collector's next few if those are here.
    fn search_next(&mut self, counting: &mut Counting, now: Now) -> Option<Searched> {
        let Waiting { from, alarm, is_searched } = self.waiting.pop_front()?;
        (self.work, self.passed) = (self.work - work_of(&alarm), self.passed + 1);
        if !is_searched {
            let most = if counting.arbiter.takes_merged(now.instant) { MOST_TICKS - 1 } else { 0 };
            let later = self.waiting.iter_mut().filter(|it| it.from == from).take(most).map(|it| {
                it.is_searched = true;
                &it.alarm.clues[..]
            });
            let ticks = SmallVec::<[_; MOST_TICKS]>::from_iter([&alarm.clues[..]].into_iter().chain(later));
            match ticks[..] {
                [only] => counting.search_clues(&from, only, now),
                _ => counting.search_clues(&from, &merged(ticks.into_iter()), now),
            }
        }
        Some(counting.pass(&from, alarm, now))
    }
}

/// The deltas that wait, the oldest first, each with when it came and after how many alarms.
#[derive(Default)]
struct Backlog {
    deltas: VecDeque<(Instant, u64, NodeName, Delta)>,
    bytes: usize,
}

fn bytes_of(delta: &Delta) -> usize {
    size_of_val(delta)
        + size_of_val(&*delta.attributions)
        + delta.all_sketches().map(Sketch::size).sum::<usize>()
}

impl Backlog {
    /// The oldest, unless more alarms came before it than have `passed`.
    fn pop(&mut self, passed: u64) -> Option<(NodeName, Delta)> {
        let (.., from, delta) = self.deltas.pop_front_if(|(_, after, ..)| *after <= passed)?;
        self.bytes -= bytes_of(&delta);
        Some((from, delta))
    }

    fn age(&self, now: Instant) -> Duration {
        self.deltas.front().map_or(Duration::ZERO, |(came, ..)| now - *came)
    }

    /// A few, the overdue ones, and more for as long as there `is_time`.
    fn slice(
        &mut self,
        passed: u64,
        now: Instant,
        is_time: impl Fn() -> bool,
    ) -> impl Iterator<Item = (NodeName, Delta)> {
        (0..).map_while(move |nth| {
            let is_due = nth < FEW_DELTAS || self.age(now) >= OVERDUE.0 || self.bytes >= OVERDUE.1;
            (is_due || is_time()).then(|| self.pop(passed))?
        })
    }
}

/// What waits for a replica in a rush. Push alarms and deltas here while it [is on](Self::is_on). Call
/// [`crate::Replica::handle_alarms`] when the inbox is empty, and detect with [`crate::Replica::detect_beside`].
#[derive(Default)]
pub struct Rush {
    is_of_use: bool,
    undrained_from: Option<Instant>,
    until: Option<Instant>,
    thread: Option<ThreadPool>,
    /// Its processor time, as last asked.
    helped: Duration,
    alarms: Alarms,
    searched: Vec<Searched>,
    backlog: Backlog,
}

impl Rush {
    /// Says whether the inbox has just been emptied, and which part of a core both threads have lately had.
    pub(crate) fn handle_drain(&mut self, is_drained: bool, part: f64, now: Instant) {
        self.undrained_from = (!is_drained).then(|| self.undrained_from.unwrap_or(now));
        let is_pressed = self.undrained_from.is_some_and(|from| now - from >= BEGINS_AFTER);
        if is_pressed || (self.is_on() && part >= ENDS.0) {
            self.until = Some(now + ENDS.1);
        }
        self.until.take_if(|until| !self.is_of_use || *until <= now);
    }

    /// Where the whole process is rationed, two threads would only share what one has.
    pub(crate) fn set_circumstances(&mut self, feeds: usize, is_rationed: bool) {
        self.is_of_use = feeds >= FEWEST_FEEDS && !is_rationed;
    }

    /// The processor time of both threads, by a clock that tells the calling thread's. To wait for the other is not to be starved.
    pub(crate) fn worked(&mut self, worked: impl Fn() -> Duration + Sync) -> Duration {
        if let Some(thread) = self.thread.as_ref().filter(|_| self.is_on()) {
            self.helped = thread.install(&worked);
        }
        worked() + self.helped
    }

    pub(crate) fn is_on(&self) -> bool {
        self.until.is_some()
    }

    /// Whether a round that has emptied the inbox shows time to spare. Among hundreds of collectors it is never empty for long.
    pub(crate) fn is_prompt(&self, began: Instant, now: Instant) -> bool {
        self.is_on() && now - began < PROMPT && self.backlog.age(now) < 10 * PROMPT
    }

    pub fn push_alarm(&mut self, from: NodeName, alarm: Alarm) {
        self.alarms.work += work_of(&alarm);
        self.alarms.waiting.push_back(Waiting { from, alarm, is_searched: false });
    }

    pub fn push_delta(&mut self, from: NodeName, delta: Delta, now: Instant) {
        self.backlog.bytes += bytes_of(&delta);
        let after = self.alarms.passed + self.alarms.waiting.len() as u64;
        self.backlog.deltas.push_back((now, after, from, delta));
    }

    pub(crate) fn is_empty(&self) -> bool {
        !self.has_alarms() && self.backlog.deltas.is_empty()
    }

    pub(crate) fn has_alarms(&self) -> bool {
        !(self.alarms.waiting.is_empty() && self.searched.is_empty())
    }

    pub(crate) fn has_batch(&self) -> bool {
        self.alarms.work >= BATCH
    }

    pub(crate) fn is_full(&self) -> bool {
        self.alarms.work >= MOST_BATCHES * BATCH || self.backlog.bytes >= OVERDUE.1
    }

    pub(crate) fn is_worth_sharing(&self) -> bool {
        self.has_batch() || self.backlog.deltas.len() >= FEW_DELTAS
    }

    /// The alarms that are ready for the detector.
    pub(crate) fn take_searched(&mut self) -> Vec<Searched> {
        std::mem::take(&mut self.searched)
    }

    /// Makes all the others ready too, on this thread.
    pub(crate) fn search_all(&mut self, mut counting: Counting, now: Now) {
        self.searched.extend(std::iter::from_fn(|| self.alarms.search_next(&mut counting, now)));
    }

    pub(crate) fn take_deltas(&mut self) -> impl Iterator<Item = (NodeName, Delta)> {
        std::iter::from_fn(|| self.backlog.pop(self.alarms.passed))
    }

    /// Runs `detect` on this thread. The other does its shift, and goes on with alarms and then deltas until that has returned.
    pub(crate) fn count_beside<T>(
        &mut self,
        mut counting: Counting,
        shift: Shift,
        now: Now,
        detect: impl FnOnce() -> T,
    ) -> T {
        let thread = self.thread.get_or_insert_with(|| {
            let builder = ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "count".into());
            builder.build().expect("a thread can be started")
        });
        let is_detecting = AtomicBool::new(true);
        thread.in_place_scope(|scope| {
            scope.spawn(|_| {
                let is_time = || is_detecting.load(Ordering::Relaxed);
                let left = match shift {
                    Shift::Batch => self.alarms.work.saturating_sub(BATCH),
                    Shift::Review => {
                        counting.review_parcels(now);
                        self.alarms.work
                    }
                };
                while (self.alarms.work > left || is_time())
                    && let Some(searched) = self.alarms.search_next(&mut counting, now)
                {
                    self.searched.push(searched);
                }
                for (from, delta) in self.backlog.slice(self.alarms.passed, now.instant, is_time) {
                    counting.handle_delta(&from, delta, now);
                }
            });
            let found = detect();
            is_detecting.store(false, Ordering::Relaxed);
            found
        })
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::Time;

    use super::*;

    fn at(ms: i64) -> Instant {
        Instant(ms * 1000)
    }

    /// An alarm and a delta have come every 10 ms for a second.
    fn backlog() -> Backlog {
        let mut rush = Rush::default();
        for sequence in 0..100 {
            let delta = Delta {
                incarnation: 0,
                sequence,
                kept: Default::default(),
                read_at: Time(0),
                first_window: 0,
                seen_through: Time(0),
                sketched_through: 0,
                closed_through: 0,
                sketches: Vec::new(),
                exports: Default::default(),
                outlook: Vec::new(),
                closes: Vec::new(),
                attributions: Vec::new(),
                groups: Vec::new(),
            };
            rush.push_alarm("x".into(), Alarm::default());
            rush.push_delta("x".into(), delta, at(10 * sequence as i64));
        }
        rush.backlog
    }

    #[test]
    fn a_detector_that_is_done_waits_only_for_a_few_deltas_or_the_overdue_ones() {
        assert_eq!([100, 995].map(|ms| backlog().slice(100, at(ms), || false).count()), [FEW_DELTAS, 75]);
    }

    #[test]
    fn a_busy_detector_leaves_time_for_all_deltas_in_order() {
        let mut backlog = backlog();
        assert!(backlog.slice(100, at(100), || true).map(|(_, delta)| delta.sequence).eq(0..100));
        assert_eq!(backlog.bytes, 0);
    }

    #[test]
    fn not_even_an_overdue_delta_overtakes_an_alarm() {
        assert_eq!([0, 3].map(|passed| backlog().slice(passed, at(5_000), || true).count()), [0, 3]);
    }

    #[test]
    fn a_rush_lasts_from_a_backlog_among_many_feeds_until_one_thread_would_do() {
        let is_on = |feeds, is_rationed| {
            let mut rush = Rush::default();
            rush.set_circumstances(feeds, is_rationed);
            let drains =
                [(0, true, 1.0), (100, false, 1.0), (150, false, 1.0), (5000, true, 0.9), (7000, true, 0.7)];
            drains.map(|(ms, is_drained, part)| {
                rush.handle_drain(is_drained, part, at(ms));
                rush.is_on()
            })
        };
        assert_eq!(is_on(2_000, false), [false, false, true, true, false]);
        assert_eq!([is_on(400, false), is_on(2_000, true)], [[false; 5]; 2]);
    }
}
