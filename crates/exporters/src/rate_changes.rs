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

/// Oldest first, each with when it was announced.
#[derive(Default)]
pub(crate) struct RateChanges(VecDeque<(RateChange, Ms)>);

impl RateChanges {
    pub(crate) fn note(&mut self, change: RateChange, announced: Ms) {
        // A router announces one change for each of its interfaces.
        self.0.pop_back_if(|(last, _)| *last == change);
        if self.0.len() == MAX_CHANGES {
            self.0.pop_front();
        }
        self.0.push_back((change, announced));
    }

    pub(crate) fn tidy(&mut self, now: Ms) {
        self.0.retain(|(_, announced)| now - announced < MEMORY);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Complete windows are final, so this is the only trace of a change that was announced late.
    pub(crate) fn warning(&self, now: Ms) -> Option<String> {
        let (RateChange { old, new }, announced) = self.0.back()?;
        Some(format!(
            "announced 1 in {new} in place of 1 in {old}, {} s ago: what it sampled so before then is scaled by {old}",
            (now - announced) / SECOND
        ))
    }

    /// The lowest rate that a flow may have been sampled at, if `rate` was announced after it began.
    pub(crate) fn lowest(&self, mut rate: NonZeroU32, began: Ms) -> Option<NonZeroU32> {
        let mut lowest = None;
        for (change, _) in self.0.iter().rev().take_while(|(_, announced)| began <= *announced) {
            if change.new == rate {
                lowest = Some(change.old.min(lowest.unwrap_or(rate)));
                rate = change.old;
            }
        }
        lowest
    }
}
