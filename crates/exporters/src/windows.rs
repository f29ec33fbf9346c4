//! The way out: from monotonic time to true time and its windows, and the verdicts given on them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;

use floodwall_model::{Epoch, Time};
use floodwall_wire::delta::Gap;

use crate::Flows;
use crate::gaps::{Lack, Reason};
use crate::span::{Ms, SECOND, Span};

/// No window closes sooner after its end: an exporter not yet heard from may be a second behind.
pub(crate) const SHORTEST_WAIT: Ms = 2 * SECOND;
/// How long a verdict can still be replaced.
pub(crate) const KEPT: Ms = 180 * SECOND;
const KEPT_WINDOWS: Epoch = KEPT / SECOND;
/// A smaller change of true time is followed without remark.
const TIME_STEP: Ms = 50;

/// A window has had its time. A later verdict on the same window replaces this one.
#[derive(Clone, Debug, PartialEq)]
pub struct Verdict {
    pub epoch: Epoch,
    /// Empty if the collector has all of it.
    pub gaps: Vec<Gap>,
}

pub(crate) struct Closed {
    /// In monotonic time, as the two scales stood when it closed.
    pub(crate) span: Span,
    pub(crate) closed_at: Ms,
    /// By exporter, with `None` for the collector's own. No entry is empty.
    pub(crate) lacks: BTreeMap<Option<IpAddr>, Lack>,
}

pub(crate) struct Windows {
    /// True time less monotonic time.
    shift: Ms,
    first: Epoch,
    next: Epoch,
    /// The windows just before `next`.
    closed: VecDeque<Closed>,
    unannounced: BTreeSet<Epoch>,
    /// Windows up to this one were open, or were skipped, when true time stepped.
    stepped_through: Epoch,
    /// The same for when it was last in doubt.
    pub(crate) doubted_through: Epoch,
}

impl Windows {
    pub(crate) fn new(now: Ms, time: Time) -> Self {
        let first = time.epoch() + 1;
        Self {
            shift: time.0 - now,
            first,
            next: first,
            closed: VecDeque::new(),
            unannounced: BTreeSet::new(),
            stepped_through: Epoch::MIN,
            doubted_through: Epoch::MIN,
        }
    }

    pub(crate) fn first(&self) -> Epoch {
        self.first
    }

    pub(crate) fn shift(&self) -> Ms {
        self.shift
    }

    /// After a short step back, records count into closed windows again and revise them. The aggregators keep
    /// the two passes apart for detection.
    pub(crate) fn handle_time(&mut self, now: Ms, time: Time) {
        let (was, change) = (Time(now + self.shift), time.0 - now - self.shift);
        // Both clocks were rounded to milliseconds.
        if change.abs() < 2 {
            return;
        }
        self.shift += change;
        if change.abs() <= TIME_STEP {
            return;
        }
        self.stepped_through = self.stepped_through.max(time.max(was).epoch() + 1);
        if change < -KEPT {
            let earliest = self.first.min(time.epoch());
            *self = Self { first: earliest, next: time.epoch(), ..Self::new(now, time) };
            self.stepped_through = time.epoch();
        } else if time.epoch() - self.next > 2 * KEPT_WINDOWS {
            self.closed.clear();
            self.next = time.epoch() - KEPT_WINDOWS;
        }
    }

    /// The oldest open window, in monotonic time.
    pub(crate) fn next(&self) -> Span {
        let from = Time::start_of(self.next).0 - self.shift;
        Span { from, to: from + SECOND - 1 }
    }

    pub(crate) fn close_next(&mut self, mut lacks: BTreeMap<Option<IpAddr>, Lack>, now: Ms) {
        if self.next <= self.stepped_through {
            lacks.entry(None).or_default().add(Reason::TimeStep, 1.0);
        }
        if self.next <= self.doubted_through {
            lacks.entry(None).or_default().add(Reason::TimeDoubt, 1.0);
        }
        lacks.retain(|_, lack| !lack.is_empty());
        self.closed.push_back(Closed { span: self.next(), closed_at: now, lacks });
        self.unannounced.insert(self.next);
        self.next += 1;
    }

    /// Lets `review` change what closed windows lack. It returns whether it did.
    pub(crate) fn review(&mut self, mut review: impl FnMut(&mut Closed) -> bool) {
        for (epoch, closed) in (self.oldest()..).zip(&mut self.closed) {
            if review(closed) {
                self.unannounced.insert(epoch);
            }
        }
    }

    fn oldest(&self) -> Epoch {
        self.next - self.closed.len() as Epoch
    }

    pub(crate) fn poll_verdict(&mut self) -> Option<Verdict> {
        while let Some(epoch) = self.unannounced.pop_first() {
            let index = usize::try_from(epoch - self.oldest()).ok();
            if let Some(closed) = index.and_then(|index| self.closed.get(index)) {
                let gaps = closed.lacks.iter().flat_map(|(exporter, lack)| lack.gaps(*exporter)).collect();
                return Some(Verdict { epoch, gaps });
            }
        }
        let surplus = self.closed.len().saturating_sub(KEPT_WINDOWS as usize);
        self.closed.drain(..surplus);
        None
    }

    /// Has the closed windows in a stretch of true time announced again. Returns whether any was complete.
    #[cold]
    fn reopen(&mut self, start: Time, end: Time) -> bool {
        let oldest = self.oldest();
        let mut breached = false;
        for epoch in start.epoch().max(oldest)..=end.epoch().min(self.next - 1) {
            self.unannounced.insert(epoch);
            breached |= self.closed[(epoch - oldest) as usize].lacks.is_empty();
        }
        breached
    }
}

/// Where records go, with the collector's counts of what is being held back.
pub(crate) struct Outlet<'a, F> {
    pub(crate) windows: &'a mut Windows,
    pub(crate) held_records: &'a mut usize,
    pub(crate) held_bytes: &'a mut usize,
    pub(crate) count: &'a mut F,
}

impl<F: FnMut(&Flows<'_>)> Outlet<'_, F> {
    /// Returns whether the record is late for a window that closed as complete.
    #[inline(always)]
    pub(crate) fn emit(&mut self, flows: &Flows<'_>) -> bool {
        (self.count)(flows);
        flows.start.0 < self.windows.next * SECOND && self.windows.reopen(flows.start, flows.end)
    }
}
