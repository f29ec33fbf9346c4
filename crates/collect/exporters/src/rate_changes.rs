//! Sampling rates that a router has changed, and announced only in options.
//!
//! The announcement does not say when the change was made, and flows that were sampled at the old rate stay in the
//! cache after it. A flow that began before it may therefore have either rate. It gets the lower, because one that
//! is too high causes false blocks, and its windows are partial.

use std::collections::VecDeque;
use std::num::NonZeroU32;

use floodwall_flow::RateChange;

use crate::span::{Ms, SECOND};

const MAX_CHANGES: usize = 16;
/// No flow that began longer ago than this is placed by its own times.
const MEMORY: Ms = 720 * SECOND;

#[derive(Default)]
pub(crate) struct RateChanges {
    /// Oldest first, each with when it was announced.
    changes: VecDeque<(RateChange, Ms)>,
    is_alternating: bool,
}

fn is_same(one: &RateChange, other: &RateChange) -> bool {
    (one.old, one.new) == (other.old, other.new)
}

impl RateChanges {
    pub(crate) fn note(&mut self, change: RateChange, announced: Ms) {
        // A router announces one change for each of its interfaces.
        self.changes.pop_back_if(|(last, _)| is_same(last, &change));
        if self.changes.len() == MAX_CHANGES {
            self.changes.pop_front();
        }
        self.changes.push_back((change, announced));
        self.tidy(announced);
    }

    pub(crate) fn tidy(&mut self, now: Ms) {
        self.changes.retain(|(_, announced)| now - announced < MEMORY);
        let nth = |back: usize| self.changes.iter().rev().nth(back);
        self.is_alternating = nth(0).zip(nth(2)).is_some_and(|((last, at), (same, before))| {
            // An operator's changes each stand for a while.
            let has_stood = last.had_stood && nth(1).is_some_and(|(back, _)| back.had_stood);
            is_same(last, same) && !has_stood && now - at <= 2 * (at - before).max(SECOND)
        });
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// Complete windows are final, so this is the only trace of a change that was announced late.
    pub(crate) fn warning(&self, now: Ms) -> Option<String> {
        let (RateChange { old, new, .. }, announced) = self.changes.back()?;
        Some(format!(
            "announced 1 in {new} in place of 1 in {old}, {} s ago: what it sampled so before then is scaled by {old}",
            (now - announced) / SECOND
        ))
    }

    /// The two rates of a sampler that has gone back and forth, as when two routers cannot be told apart. It is over
    /// once one rate has stood for twice as long as the other took to return.
    pub(crate) fn alternating(&self) -> Option<[NonZeroU32; 2]> {
        self.is_alternating.then(|| self.changes.back().map(|(change, _)| [change.old, change.new]))?
    }

    /// The lowest rate that a flow may have been sampled at, if `rate` was announced after it began.
    pub(crate) fn lowest(&self, mut rate: NonZeroU32, began: Ms) -> Option<NonZeroU32> {
        if let Some([low, high]) = self.alternating().filter(|rates| rates.contains(&rate)) {
            return Some(low.min(high));
        }
        let mut lowest = None;
        for (change, _) in self.changes.iter().rev().take_while(|(_, announced)| began <= *announced) {
            if change.new == rate {
                lowest = Some(change.old.min(lowest.unwrap_or(rate)));
                rate = change.old;
            }
        }
        lowest
    }
}
