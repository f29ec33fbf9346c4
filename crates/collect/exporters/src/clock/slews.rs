//! How far an offset has been slewed since a moment.
//!
//! A cache sends its flows long after their traffic. If each were placed by the offset at its arrival, a minute's slew
//! would lay the start of one record over the end of the last. So a time is placed by the offset that held then.

use std::collections::VecDeque;

use super::fence::QUICK_SLEW;
use crate::lags::LONGEST_LAG;
use crate::placer::TOLERANCE;
use crate::span::{LONG_AGO, Ms, SECOND, Span};

const GRAIN: Ms = SECOND / 4;

pub(crate) struct Slews {
    /// Moments at which the offset fell, oldest first, each with the sum of all falls before it.
    falls: VecDeque<(Ms, Ms)>,
    sum: Ms,
    /// Since this moment it has fallen too little to matter.
    slight_since: Ms,
    /// When a quick slew last made it leap, and the sum of that slew's leaps.
    leap: (Ms, Ms),
    /// The stamps among which a small step ahead has left a gap, and its length.
    gap: (Span, Ms),
}

impl Slews {
    pub(super) const NONE: Self = Self {
        falls: VecDeque::new(),
        sum: 0,
        slight_since: LONG_AGO,
        leap: (LONG_AGO, 0),
        gap: (Span::at(LONG_AGO), 0),
    };

    pub(super) fn note(&mut self, fall: Ms, now: Ms) {
        if self.falls.back().is_none_or(|(last, _)| now - last >= GRAIN) {
            self.falls.drain(..self.falls.partition_point(|(at, _)| now - at > LONGEST_LAG));
            self.falls.push_back((now, self.sum));
        }
        self.sum += fall;
        let notable = self.falls.partition_point(|(_, before)| self.sum - before > TOLERANCE);
        self.slight_since = notable.checked_sub(1).map_or(LONG_AGO, |last| self.falls[last].0);
    }

    /// A quick slew is not undone, or it would crowd short flows. Between two turns of a slow timer it adds up to a leap.
    pub(super) fn note_quick(&mut self, fall: Ms, now: Ms) {
        if fall > TOLERANCE {
            self.leap = (now, fall + if now - self.leap.0 < 2 * SECOND { self.leap.1 } else { 0 });
        }
    }

    /// The offset has fallen by `gap` at once. Stamps from before `among` keep their old places.
    pub(super) fn note_gap(&mut self, among: Span, gap: Ms) {
        self.gap = (among, gap);
    }

    /// Forgets the slews of an idle stream. Its first flows may still be from before a gap.
    pub(super) fn only_gap(&self) -> Self {
        Self { gap: self.gap, ..Self::NONE }
    }

    /// Whether there is nothing to undo for flows that start then or later.
    #[inline(always)]
    pub(crate) fn leaves_alone(&self, start: Ms) -> bool {
        start >= self.slight_since.max(self.leap.0).max(self.gap.0.to)
    }

    /// Moves a flow that the present offset has placed.
    #[inline(always)]
    pub(crate) fn undo(&self, span: Span) -> Span {
        let (leapt_at, leap) = self.leap;
        if self.leaves_alone(span.from) {
            return span;
        }
        // A flow's start is kept off the end of its last record.
        let overlap =
            if span.from < leapt_at { (leap - TOLERANCE).min((span.to - span.from) / QUICK_SLEW) } else { 0 };
        let to = span.to + self.since(span.to);
        Span { from: (span.from + self.since(span.from) + overlap).min(to), to }
    }

    fn since(&self, moment: Ms) -> Ms {
        let next = self.falls.get(self.falls.partition_point(|(at, _)| *at <= moment));
        let (Span { from, to }, gap) = self.gap;
        let unclosed = gap * (to - moment).clamp(0, to - from) / (to - from).max(1);
        unclosed + next.map_or(0, |(_, before)| (self.sum - before - TOLERANCE).max(0))
    }
}
