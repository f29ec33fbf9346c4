//! The times that a collector has skipped for lack of processor time.
//!
//! Proofs need no care for these, since what is missing only leaves them under the truth. But a choice goes by rates, and compares a
//! flood with the time before it. So it takes the holes out of time, and sees the stretches between them as one.

use std::collections::VecDeque;
use std::ops::Range;

use super::series::Slice;
use crate::SECOND;

/// No choice goes further back than this.
const KEPT: Slice = 15 * SECOND;
const MOST: usize = 32;

/// In slices of arrival, the oldest first.
#[derive(Clone, Default)]
pub(crate) struct Holes(VecDeque<Range<Slice>>);

impl Holes {
    /// Takes what an alarm has left unread, which is mostly nothing.
    pub(super) fn handle(&mut self, unread: Range<Slice>) {
        let is_full = self.0.len() >= MOST;
        self.0.pop_front_if(|oldest| is_full || oldest.end < unread.end - KEPT);
        self.0.extend(Some(unread).filter(|it| !it.is_empty()));
    }

    pub(super) fn each(&self) -> impl Iterator<Item = &Range<Slice>> {
        self.0.iter()
    }

    /// How many slices of a span are missing.
    pub(super) fn within(&self, span: Range<Slice>) -> Slice {
        self.each().map(|hole| hole.end.min(span.end).saturating_sub(hole.start.max(span.start)).max(0)).sum()
    }

    /// Where a slice lies once the holes between it and `fixed` are taken out, for traffic that arrives with some lag.
    pub(super) fn close_up(&self, slice: Slice, fixed: Slice, lag: Slice) -> Slice {
        let [from, to] = [slice, fixed].map(|it| it.saturating_add(lag));
        slice + self.within(from..to) - self.within(to..from)
    }
}
