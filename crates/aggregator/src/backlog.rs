//! Deltas that came too late to be urgent, and wait for spare time.
//!
//! A replica that merges in order of arrival and is short of processor time falls behind without limit, and
//! judges floods that are long over. So a stale delta gives way to fresh ones. It waits here, which costs almost
//! nothing, and that lets the connections drain down to the present. If no spare time comes it is dropped.
//! It was never acknowledged, so its windows stay partial and its collector sends it again when there is room.
//!
//! Age alone drops nothing: an idle replica merges the deltas of a distant or late collector at once.

use std::collections::VecDeque;
use std::time::Duration;

use floodwall_model::{Instant, NodeName};
use floodwall_wire::delta::Delta;

use crate::Now;

/// A delta is stale this long after its records reached the collector. It is what overload adds to a block's time.
const STALE_MS: i64 = 300;
const LONGEST_WAIT: Duration = Duration::from_secs(2);
const MAX_BYTES: usize = 64 << 20;
/// What a delta is taken to cost beside its sketch entries.
const OVERHEAD_BYTES: usize = 2048;
/// The replica is behind while a delta has waited this long, and for `CALM` after it has dropped one.
const PROMPT: Duration = Duration::from_millis(100);
const CALM: Duration = Duration::from_secs(1);
/// Dropped deltas are expected back until none has been dropped or resent for this long.
const RESEND_PAUSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Backlog {
    waiting: VecDeque<(Instant, NodeName, Delta)>,
    bytes: usize,
    dropped_at: Option<Instant>,
    resends_until: Option<Instant>,
}

pub(crate) fn is_stale(delta: &Delta, now: Now) -> bool {
    now.time.ms_since(delta.read_at) > STALE_MS
}

fn cost(delta: &Delta) -> usize {
    OVERHEAD_BYTES + delta.all_blocks().map(|block| block.entries.len()).sum::<usize>()
}

impl Backlog {
    pub(crate) fn push(&mut self, from: NodeName, delta: Delta, now: Now) {
        let resent = now.instant - now.instant_of(delta.read_at) > LONGEST_WAIT;
        if resent && self.expects_resends(now.instant) {
            self.resends_until = Some(now.instant + RESEND_PAUSE);
        }
        self.bytes += cost(&delta);
        self.waiting.push_back((now.instant, from, delta));
    }

    pub(crate) fn pop(&mut self) -> Option<(NodeName, Delta)> {
        let (_, from, delta) = self.waiting.pop_front()?;
        self.bytes -= cost(&delta);
        Some((from, delta))
    }

    /// Drops the oldest until the bounds hold, and returns how many those were.
    pub(crate) fn shed(&mut self, now: Instant) -> u64 {
        let mut dropped = 0;
        while self.bytes > MAX_BYTES || self.longest_wait(now) > LONGEST_WAIT {
            self.pop();
            self.dropped_at = Some(now);
            self.resends_until = Some(now + RESEND_PAUSE);
            dropped += 1;
        }
        dropped
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether work that can wait should.
    pub(crate) fn is_behind(&self, now: Instant) -> bool {
        self.longest_wait(now) > PROMPT || self.dropped_at.is_some_and(|at| now - at < CALM)
    }

    /// Whether deltas that were dropped here may still come again.
    pub(crate) fn expects_resends(&self, now: Instant) -> bool {
        self.resends_until.is_some_and(|until| now < until)
    }

    fn longest_wait(&self, now: Instant) -> Duration {
        self.waiting.front().map_or(Duration::ZERO, |(since, ..)| now - *since)
    }
}
