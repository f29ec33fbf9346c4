//! The way out: from monotonic time to true time and its windows, and the verdicts given on them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::ops::Range;

use floodwall_model::{Epoch, FURTHEST_AHEAD_MS, Time};
use floodwall_wire::gap::Gap;

use crate::gaps::{Lack, Reason};
use crate::span::{Ms, SECOND, Span};

/// No window closes sooner after its end: an exporter not yet heard from may be a second behind.
pub(crate) const SHORTEST_WAIT: Ms = 2 * SECOND;
/// How long a verdict can still be replaced.
pub(crate) const KEPT: Ms = 180 * SECOND;
const KEPT_WINDOWS: Epoch = KEPT / SECOND;
/// When thousands of routers return one by one, their windows are announced again at this pace.
const GAPS_IN_A_ROUND: usize = 8_192;
/// How many open windows say what they are known to lack.
const OUTLOOK: Epoch = 5;
/// A smaller change of true time is followed without remark.
const TIME_STEP: Ms = 50;

/// A window has had its time. A later verdict on the same window replaces this one.
#[derive(Clone, Debug, PartialEq)]
pub struct Verdict {
    pub epoch: Epoch,
    /// Empty if the collector has all of it.
    pub gaps: Vec<Gap>,
    /// The greatest slack of the records that may belong in it.
    pub precision_ms: u16,
}

pub(crate) struct Closed {
    /// In monotonic time, as the two scales stood when it closed.
    pub(crate) span: Span,
    pub(crate) closed_at: Ms,
    /// How many exporters it lacks something of, with the collector itself as one.
    lacking: usize,
}

/// The closed windows that lack something of one exporter, in order. Neighbours with the same lack share an entry,
/// so a silence of any length costs one.
type Runs = Vec<(Range<Epoch>, Lack)>;

fn extend(runs: &mut Runs, epochs: Range<Epoch>, lack: Lack) {
    match runs.last_mut() {
        Some((last, same)) if last.end == epochs.start && *same == lack => last.end = epochs.end,
        _ => runs.push((epochs, lack)),
    }
}

pub(crate) struct Windows {
    /// True time less monotonic time.
    shift: Ms,
    first: Epoch,
    next: Epoch,
    /// The windows just before `next`.
    closed: VecDeque<Closed>,
    /// By exporter, with `None` for the collector's own.
    lacks: BTreeMap<Option<IpAddr>, Runs>,
    /// See [`Verdict::precision_ms`]. Most windows have none.
    precisions: BTreeMap<Epoch, u16>,
    /// Windows that have closed, or have had a record counted into them since.
    unannounced: BTreeSet<Epoch>,
    /// Windows whose lack has changed, and how many more gaps may be announced for them in this round.
    reviewed: BTreeSet<Epoch>,
    allowance: usize,
    /// Windows up to this one were open, or were skipped, when true time stepped.
    stepped_through: Epoch,
    /// Traffic up to here was passed on before true time last stepped back.
    filled_through: Time,
}

impl Windows {
    pub(crate) fn new(now: Ms, time: Time) -> Self {
        let first = time.epoch() + 1;
        Self {
            shift: time.0 - now,
            first,
            next: first,
            closed: VecDeque::new(),
            lacks: BTreeMap::new(),
            precisions: BTreeMap::new(),
            unannounced: BTreeSet::new(),
            reviewed: BTreeSet::new(),
            allowance: 0,
            stepped_through: Epoch::MIN,
            filled_through: Time(i64::MIN),
        }
    }

    pub(crate) fn first(&self) -> Epoch {
        self.first
    }

    pub(crate) fn shift(&self) -> Ms {
        self.shift
    }

    /// After a step back, records count into closed windows again and revise them. They are no evidence until they are
    /// past all that the replicas may hold of this collector, or its traffic would be seen twice over.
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
        let filled_through = if change < 0 {
            was.max(self.filled_through).min(time.plus_ms(FURTHEST_AHEAD_MS))
        } else {
            self.filled_through
        };
        if change < -KEPT {
            let earliest = self.first.min(time.epoch());
            *self = Self { first: earliest, next: time.epoch(), ..Self::new(now, time) };
            self.stepped_through = time.epoch();
        } else if time.epoch() - self.next > 2 * KEPT_WINDOWS {
            self.closed.clear();
            self.next = time.epoch() - KEPT_WINDOWS;
        }
        self.filled_through = filled_through;
    }

    /// The oldest open window, in monotonic time.
    pub(crate) fn next(&self) -> Span {
        self.span(self.next)
    }

    pub(crate) fn next_epoch(&self) -> Epoch {
        self.next
    }

    fn span(&self, epoch: Epoch) -> Span {
        let from = Time::start_of(epoch).0 - self.shift;
        Span { from, to: from + SECOND - 1 }
    }

    /// The newest few windows that have ended and are still open.
    pub(crate) fn ended(&self, now: Ms) -> impl Iterator<Item = (Epoch, Span)> {
        let present = Time(now + self.shift).epoch();
        (self.next.max(present - OUTLOOK)..present).map(|epoch| (epoch, self.span(epoch)))
    }

    /// Adds what the collector itself knows to be wrong with a window's time.
    pub(crate) fn lack_of_time(&self, epoch: Epoch, lack: &mut Lack) {
        if epoch <= self.stepped_through {
            lack.add(Reason::TimeStep, 1.0);
        }
    }

    pub(crate) fn close_next(&mut self, lacks: Vec<(Option<IpAddr>, Lack)>, now: Ms) {
        self.closed.push_back(Closed { span: self.next(), closed_at: now, lacking: lacks.len() });
        for (exporter, lack) in lacks {
            extend(self.lacks.entry(exporter).or_default(), self.next..self.next + 1, lack);
        }
        self.unannounced.insert(self.next);
        self.next += 1;
    }

    /// Begins a round of reviews, and forgets the windows that are no longer kept.
    pub(crate) fn begin_review(&mut self) {
        self.allowance = GAPS_IN_A_ROUND;
        let oldest = self.oldest();
        self.precisions.retain(|epoch, _| (oldest..self.next + 2 * KEPT_WINDOWS).contains(epoch));
        self.lacks.retain(|_, runs| {
            runs.retain_mut(|(epochs, _)| {
                epochs.start = epochs.start.max(oldest);
                epochs.start < epochs.end
            });
            !runs.is_empty()
        });
    }

    /// Replaces what closed windows lack of one exporter: those from `changed_from` on, and those that only waited for
    /// more of its datagrams. `lack_now` gives `None` for a window that must stay as it is.
    pub(crate) fn review(
        &mut self,
        exporter: IpAddr,
        changed_from: Option<Ms>,
        lack_now: impl Fn(&Closed) -> Option<Lack>,
    ) {
        let oldest = self.oldest();
        let Some(runs) = self.lacks.get_mut(&Some(exporter)) else { return };
        let closed = &mut self.closed;
        // An exporter moves past windows in order, so a run whose ends still wait for it has not changed.
        let is_due = |closed: &VecDeque<Closed>, (epochs, lack): &(Range<Epoch>, Lack)| {
            let ends = [epochs.start, epochs.end - 1].map(|epoch| &closed[(epoch - oldest) as usize]);
            changed_from.is_some_and(|from| from <= ends[1].span.to)
                || (lack.may_pass() && ends.iter().any(|end| lack_now(end).is_some_and(|now| now != *lack)))
        };
        let Some(first) = runs.iter().position(|run| is_due(closed, run)) else { return };
        for run in runs.split_off(first) {
            if !is_due(closed, &run) {
                extend(runs, run.0, run.1);
                continue;
            }
            for epoch in run.0 {
                let window = &mut closed[(epoch - oldest) as usize];
                let has_changed = run.1.may_pass() || changed_from.is_some_and(|from| from <= window.span.to);
                let lack = has_changed.then(|| lack_now(window)).flatten().unwrap_or_else(|| run.1.clone());
                if lack != run.1 {
                    self.reviewed.insert(epoch);
                }
                if lack.is_empty() {
                    window.lacking -= 1;
                } else {
                    extend(runs, epoch..epoch + 1, lack);
                }
            }
        }
    }

    pub(crate) fn precision(&self, epoch: Epoch) -> u16 {
        self.precisions.get(&epoch).copied().unwrap_or(0)
    }

    /// Records that passed at some time in `span` have so much slack.
    pub(crate) fn note_slack(&mut self, span: Span, slack: Ms) {
        let [first, last] = [span.from, span.to].map(|moment| Time(moment + self.shift).epoch());
        for epoch in first.max(self.oldest())..=last {
            let precision = self.precisions.entry(epoch).or_default();
            *precision = u16::try_from(slack).unwrap_or(u16::MAX).max(*precision);
        }
    }

    fn oldest(&self) -> Epoch {
        self.next - self.closed.len() as Epoch
    }

    pub(crate) fn poll_verdict(&mut self) -> Option<Verdict> {
        while let Some(epoch) = self
            .unannounced
            .pop_first()
            .or_else(|| (self.allowance > 0).then(|| self.reviewed.pop_first())?)
        {
            if epoch >= self.oldest() && epoch < self.next {
                let lacks = self.lacks.iter().filter_map(|(exporter, runs)| {
                    let run = runs.get(runs.partition_point(|(epochs, _)| epochs.end <= epoch));
                    run.filter(|(epochs, _)| epochs.start <= epoch).map(|(_, lack)| lack.gaps(*exporter))
                });
                let gaps: Vec<_> = lacks.flatten().collect();
                self.reviewed.remove(&epoch);
                self.allowance = self.allowance.saturating_sub(gaps.len());
                return Some(Verdict { epoch, gaps, precision_ms: self.precision(epoch) });
            }
        }
        let surplus = self.closed.len().saturating_sub(KEPT_WINDOWS as usize);
        self.closed.drain(..surplus);
        None
    }

    /// Whether traffic from this moment on is past all that was passed on before true time stepped back.
    #[inline]
    pub(crate) fn takes_evidence_from(&self, start: Time) -> bool {
        start > self.filled_through
    }

    /// Takes note of a record's time. Returns whether it is late for a window that closed as complete.
    #[inline]
    pub(crate) fn count_into(&mut self, start: Time, end: Time) -> bool {
        !self.is_open_from(start) && self.reopen(start, end)
    }

    /// Whether no window has closed from this moment on.
    #[inline]
    pub(crate) fn is_open_from(&self, start: Time) -> bool {
        start.0 >= self.next * SECOND
    }

    /// Has the closed windows in a stretch of true time announced again. Returns whether any was complete.
    #[cold]
    fn reopen(&mut self, start: Time, end: Time) -> bool {
        let oldest = self.oldest();
        let mut breached = false;
        for epoch in start.epoch().max(oldest)..=end.epoch().min(self.next - 1) {
            self.unannounced.insert(epoch);
            breached |= self.closed[(epoch - oldest) as usize].lacking == 0;
        }
        breached
    }
}
