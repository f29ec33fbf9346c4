//! What forbids a provisional filter.
//!
//! A controller judges a flood by the rule set that it has, and an edge may have a later one. So the set says what it
//! forbids, and whoever has the later set applies the part that the controller had not seen.

use std::collections::BTreeMap;

use crate::v060::model::{RuleId, Time};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// The latest end or dismissal on one target.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Veto {
    pub(crate) cutoff: Cutoff,
    /// Until then, an operator wants only alerts.
    pub(crate) suppressed_until: Time,
    /// The id of the target's next rule, which a controller that has missed an end cannot know.
    pub(crate) next_id: RuleId,
}

impl Veto {
    /// It says nothing of proofs that arrive after this.
    pub(crate) fn last_moment(&self) -> Time {
        self.cutoff.at.max(self.suppressed_until)
    }
}

/// From this version of the rule set on, the proofs that had arrived by this time are void.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cutoff {
    pub(crate) version: u64,
    pub(crate) at: Time,
}

/// All the vetoes of a rule set, or those of a change to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vetoes {
    /// During a pause, the version in which it began.
    pub(crate) paused_in: Option<u64>,
    pub(crate) by_target: BTreeMap<IpNet, Veto>,
    /// It stands, on every target, for the vetoes that are no longer listed.
    pub(crate) forgotten: Cutoff,
}

impl Vetoes {
    /// Drops the vetoes that forbid no more than `cutoff` does.
    pub(crate) fn forget(&mut self, cutoff: Cutoff) {
        self.forgotten = cutoff;
        self.by_target
            .retain(|_, veto| veto.cutoff.version > cutoff.version || veto.last_moment() > cutoff.at);
    }
}
