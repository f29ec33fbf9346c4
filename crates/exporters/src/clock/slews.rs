//! How far an offset has been slewed since a moment.
//!
//! A cache sends its flows long after their traffic. If each were placed by the offset at its arrival, a minute's slew
//! would lay the start of one record over the end of the last. So a time is placed by the offset that held then.

use std::collections::VecDeque;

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
}

impl Slews {
    pub(super) const NONE: Self = Self { falls: VecDeque::new(), sum: 0, slight_since: LONG_AGO };

    pub(super) fn note(&mut self, fall: Ms, now: Ms) {
        if self.falls.back().is_none_or(|(last, _)| now - last >= GRAIN) {
            self.falls.drain(..self.falls.partition_point(|(at, _)| now - at > LONGEST_LAG));
            self.falls.push_back((now, self.sum));
        }
        self.sum += fall;
        let notable = self.falls.partition_point(|(_, before)| self.sum - before > TOLERANCE);
        self.slight_since = notable.checked_sub(1).map_or(LONG_AGO, |last| self.falls[last].0);
    }

    /// Moves a flow that the present offset has placed.
    #[inline(always)]
    pub(crate) fn undo(&self, span: Span) -> Span {
        if span.from >= self.slight_since {
            return span;
        }
        let to = span.to + self.since(span.to);
        Span { from: (span.from + self.since(span.from)).min(to), to }
    }

    fn since(&self, moment: Ms) -> Ms {
        let next = self.falls.get(self.falls.partition_point(|(at, _)| *at <= moment));
        next.map_or(0, |(_, before)| (self.sum - before - TOLERANCE).max(0))
    }
}
