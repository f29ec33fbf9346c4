//! What has arrived and not been looked at yet.
//!
//! A connection whose message finds the inbox full reads no further, and Raft's messages may be next on it. So the controller
//! takes everything in at once, and works it off in slices, crossings first.
//!
//! What is too much or too old is shed, which costs only time. Replicas repeat a crossing while its flood has no rule,
//! and an edge says again each second how it stands.

use std::collections::VecDeque;
use std::time::Duration;

use floodwall_model::{Crossing, Instant, Level, NodeName};
use floodwall_wire::edge::{EdgeReport, Lacks};
use floodwall_wire::evidence::Evidence;

/// The most crossings in a slice.
const SLICE: usize = 512;
/// For each queue. A line is one target's part of a message, and takes up to about 250 bytes.
const MOST_LINES: usize = 400_000;
/// No older crossing could start a rule.
const MOST_AGE: Duration = Duration::from_secs(10);
/// Reports that have waited this long take turns with crossings, or their edges would seem to be out of reach.
const REPORTS_WAIT: Duration = Duration::from_millis(500);

#[allow(clippy::large_enum_variant, reason = "each is a whole message")]
pub(crate) enum Work {
    Evidence(Evidence),
    Report(NodeName, EdgeReport),
}

impl Work {
    fn lines(&self) -> usize {
        1 + match self {
            Self::Evidence(Evidence::Crossings { crossings, .. }) => crossings.len(),
            Self::Evidence(Evidence::Rising(hosts)) => hosts.len(),
            Self::Evidence(Evidence::Readings(_)) => 0,
            Self::Report(_, EdgeReport { lacks, drops, orphans, .. }) => {
                let drops = drops.as_ref().map_or(0, |drops| drops.filters.len() + drops.uncounted.len());
                orphans.len() + drops + if let Lacks::Only(targets) = lacks { targets.len() } else { 0 }
            }
        }
    }

    /// Takes a slice from its end, unless that would be all of it. The picks for customers' totals stay together, since one
    /// that came apart would pass for another replica's.
    fn split(&mut self) -> Option<Self> {
        let Self::Evidence(Evidence::Crossings { rules_version, crossings, calm_ms }) = self else {
            return None;
        };
        let others = crossings.partition_point(|it| it.level != Level::Customer);
        let at = Some(crossings.len().saturating_sub(SLICE).min(others)).filter(|at| *at > 0)?;
        let crossings = crossings.split_off(at);
        Some(Self::Evidence(Evidence::Crossings {
            rules_version: *rules_version,
            crossings,
            calm_ms: *calm_ms,
        }))
    }
}

#[derive(Default)]
struct Queue {
    /// Each with when it arrived.
    waiting: VecDeque<(Instant, Work)>,
    lines: usize,
}

impl Queue {
    fn push(&mut self, at: Instant, work: Work) {
        self.lines += work.lines();
        self.waiting.push_back((at, work));
    }

    fn pop(&mut self) -> Option<(Instant, Work)> {
        self.waiting.pop_front().inspect(|(_, work)| self.lines -= work.lines())
    }

    fn has_waited(&self, long: Duration, now: Instant) -> bool {
        self.waiting.front().is_some_and(|(at, _)| now - *at >= long)
    }

    /// Returns how many lines went.
    fn shed(&mut self, now: Instant) -> usize {
        let before = self.lines;
        while (self.lines > MOST_LINES && self.waiting.len() > 1) || self.has_waited(MOST_AGE, now) {
            self.pop();
        }
        before - self.lines
    }
}

#[derive(Default)]
pub(crate) struct Backlog {
    crossings: Queue,
    /// Every edge reports as a second ends. A new flood must not wait behind that.
    reports: Queue,
    was_report: bool,
    shed: usize,
}

impl Backlog {
    pub(crate) fn push(&mut self, mut work: Work, now: Instant) {
        if let Work::Evidence(Evidence::Crossings { crossings, .. }) = &mut work
            && crossings.len() > SLICE
        {
            crossings.sort_by_key(|it| (it.level == Level::Customer, urgency(it)));
        }
        let queue = if matches!(work, Work::Report(..)) { &mut self.reports } else { &mut self.crossings };
        queue.push(now, work);
        self.shed += queue.shed(now);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.crossings.lines + self.reports.lines == 0
    }

    pub(crate) fn has_crossings(&self) -> bool {
        self.crossings.lines > 0
    }

    /// How many lines have been shed since the last call.
    pub(crate) fn take_shed(&mut self) -> usize {
        std::mem::take(&mut self.shed)
    }

    /// Messages take turns, so one with a single new flood passes one with a storm's repeats.
    pub(crate) fn pop(&mut self, now: Instant) -> Option<Work> {
        self.shed += self.crossings.shed(now) + self.reports.shed(now);
        self.was_report =
            !self.has_crossings() || (!self.was_report && self.reports.has_waited(REPORTS_WAIT, now));
        if self.was_report {
            return self.reports.pop().map(|(_, work)| work);
        }
        let (at, mut work) = self.crossings.pop()?;
        let Some(slice) = work.split() else { return Some(work) };
        self.crossings.push(at, work);
        Some(slice)
    }
}

/// Floods that get past their rules come before those that only hold one, and the newest first.
fn urgency(crossing: &Crossing) -> impl Ord + use<> {
    (
        !crossing.classes.without(crossing.matched).is_empty() || crossing.fingerprint.is_some(),
        crossing.detected_at,
    )
}

#[cfg(test)]
mod tests {
    use floodwall_model::{ClassLimit, ClassSet, Level, Limit, Time};

    use super::*;

    /// Crossings that were first proved at these times.
    fn crossings(detected_at: impl IntoIterator<Item = i64>) -> Work {
        let crossing = |at| Crossing {
            target: "192.0.2.1/32".parse().unwrap(),
            level: Level::Host,
            limit: ClassLimit { classes: ClassSet::ALL, limit: Limit { pps: 1, bps: 1 } },
            plan: 1,
            built_in: false,
            stopped_by: None,
            span_end: Time(at),
            traffic: Vec::new(),
            matched: ClassSet::NONE,
            classes: ClassSet::ALL,
            arrived_at: Time(at),
            detected_at: Time(at),
            fingerprint: None,
        };
        let crossings = detected_at.into_iter().map(crossing).collect();
        Work::Evidence(Evidence::Crossings { rules_version: 0, crossings, calm_ms: 0 })
    }

    fn newest(work: Work) -> Option<Time> {
        let Work::Evidence(Evidence::Crossings { crossings, .. }) = work else { return None };
        crossings.iter().map(|crossing| crossing.detected_at).max()
    }

    #[test]
    fn a_new_flood_passes_a_storm_and_reports_that_have_waited_take_turns() {
        let (mut backlog, later) = (Backlog::default(), Instant(0) + REPORTS_WAIT);
        (0..9).for_each(|_| backlog.push(Work::Report("edge".into(), EdgeReport::default()), Instant(0)));
        backlog.push(crossings([7].into_iter().chain([1; 5000])), Instant(0));
        backlog.push(crossings([9]), Instant(0));
        let turns = [Instant(0), Instant(0), later, later].map(|now| newest(backlog.pop(now).unwrap()));
        assert_eq!(turns, [Some(Time(7)), Some(Time(9)), None, Some(Time(1))]);
        assert_eq!(backlog.take_shed(), 0);
    }

    #[test]
    fn the_picks_for_totals_come_in_one_slice() {
        let (mut backlog, mut work) = (Backlog::default(), crossings(0..2000));
        if let Work::Evidence(Evidence::Crossings { crossings, .. }) = &mut work {
            crossings.iter_mut().step_by(2).for_each(|it| it.level = Level::Customer);
        }
        backlog.push(work, Instant(0));
        let lines = std::iter::from_fn(|| backlog.pop(Instant(0))).map(|it| it.lines() - 1);
        assert_eq!(Vec::from_iter(lines), [1000, SLICE, 1000 - SLICE]);
    }

    #[test]
    fn what_is_too_much_or_too_old_is_shed_and_counted() {
        let mut backlog = Backlog::default();
        (0..50).for_each(|_| backlog.push(crossings([1; 9999]), Instant(0)));
        assert_eq!(backlog.take_shed(), 500_000 - MOST_LINES);
        assert!(backlog.pop(Instant(0) + MOST_AGE).is_none() && backlog.is_empty());
        assert_eq!(backlog.take_shed(), MOST_LINES);
    }
}
