//! A collector's folded deltas, while they are all alike and nobody else has their sources.
//!
//! That is nearly every delta. Noting each with each of its sources took a tenth of a replica's time at 4,000
//! routers, so they are noted here as one, and go to the sources when the streak ends.

use std::time::Duration;

use floodwall_model::{Instant, NodeName};
use floodwall_wire::dual::Folded;

use super::GUARD_MS;

/// Far shorter than a source is remembered, since its receiver is not heard meanwhile.
const LONGEST: Duration = Duration::from_secs(30);

pub(super) struct Streak {
    pub(super) name: NodeName,
    /// All its deltas together.
    pub(super) folded: Folded,
    pub(super) heard_at: Instant,
    began_at: Instant,
}

impl Streak {
    pub(super) fn new(name: &NodeName, folded: &Folded, now: Instant) -> Self {
        Self { name: name.clone(), folded: folded.clone(), heard_at: now, began_at: now }
    }

    /// Takes in a delta, if noting the two as one comes to the same as noting each.
    pub(super) fn extend(&mut self, next: &Folded, now: Instant) -> bool {
        let continues = now - self.began_at < LONGEST
            && self.folded.sent.is_within(GUARD_MS, next.sent)
            && self.folded.sources == next.sources;
        if continues {
            (self.folded.sent, self.heard_at) = (self.folded.sent.cover(next.sent), now);
        }
        continues
    }

    pub(super) fn is_over(&self, now: Instant) -> bool {
        now - self.heard_at >= LONGEST
    }
}
