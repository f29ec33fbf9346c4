//! What forbids a provisional filter.
//!
//! A controller judges a flood by the rule set that it has, and an edge may have a later one. So the set says what it
//! forbids, and whoever has the later set applies the part that the controller had not seen.

use std::collections::BTreeMap;

use floodwall_model::{RuleId, Time};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// The latest end or dismissal on one target.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Veto {
    pub cutoff: Cutoff,
    /// Until then, an operator wants only alerts.
    pub suppressed_until: Time,
    /// The id of the target's next rule, which a controller that has missed an end cannot know.
    pub next_id: RuleId,
}

impl Veto {
    /// Whether it forbids a proof that arrived then, and was judged against that version of the rule set.
    pub fn forbids(&self, judged: u64, arrived_at: Time) -> bool {
        Cutoff { at: self.last_moment(), ..self.cutoff }.forbids(judged, arrived_at)
    }

    /// It says nothing of proofs that arrive after this.
    pub fn last_moment(&self) -> Time {
        self.cutoff.at.max(self.suppressed_until)
    }
}

/// From this version of the rule set on, the proofs that had arrived by this time are void.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cutoff {
    pub version: u64,
    pub at: Time,
}

impl Cutoff {
    fn forbids(self, judged: u64, arrived_at: Time) -> bool {
        judged < self.version && arrived_at <= self.at
    }
}

/// All the vetoes of a rule set, or those of a change to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vetoes {
    /// During a pause, the version in which it began.
    pub paused_in: Option<u64>,
    pub by_target: BTreeMap<IpNet, Veto>,
    /// It stands, on every target, for the vetoes that are no longer listed.
    pub forgotten: Cutoff,
}

impl Vetoes {
    /// As [`Veto::forbids`], for all that bears on a target.
    pub fn forbids(&self, target: IpNet, judged: u64, arrived_at: Time) -> bool {
        self.paused_in.is_some_and(|version| judged < version)
            || self.forgotten.forbids(judged, arrived_at)
            || self.by_target.get(&target).is_some_and(|veto| veto.forbids(judged, arrived_at))
    }

    /// The id of a target's next rule, if it may have changed since this version.
    pub fn next_id(&self, target: IpNet, judged: u64) -> Option<&RuleId> {
        self.by_target.get(&target).filter(|veto| judged < veto.cutoff.version).map(|veto| &veto.next_id)
    }

    /// The change that brings a copy up to date from this version, or from any later one.
    pub fn after(&self, version: u64) -> Self {
        let later = self.by_target.iter().filter(|(_, veto)| veto.cutoff.version > version);
        Self { by_target: later.map(|(target, veto)| (*target, veto.clone())).collect(), ..*self }
    }

    pub fn apply(&mut self, change: Self) {
        self.paused_in = change.paused_in;
        self.by_target.extend(change.by_target);
        if self.forgotten != change.forgotten {
            self.forget(change.forgotten);
        }
    }

    /// Drops the vetoes that forbid no more than `cutoff` does.
    pub fn forget(&mut self, cutoff: Cutoff) {
        self.forgotten = cutoff;
        self.by_target
            .retain(|_, veto| veto.cutoff.version > cutoff.version || veto.last_moment() > cutoff.at);
    }
}
