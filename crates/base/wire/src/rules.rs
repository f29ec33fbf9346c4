//! From every controller to the other nodes.

use bytes::Bytes;
use floodwall_model::{Filter, NodeName, RuleId, Time};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::veto::Vetoes;

/// The committed rule set, or a change to it. Any controller may send it; the highest version wins.
///
/// A change names every rule that it touches, even one that came and went. So it can be applied to any version from
/// `since` on, whichever controller brought that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleUpdate {
    pub version: u64,
    /// `None` if `put` and `vetoes` are the whole set.
    pub since: Option<u64>,
    pub put: Vec<Filter>,
    pub remove: Vec<Removal>,
    pub vetoes: Vetoes,
    /// When a leader last had no rule left to commit. A provisional filter that is overdue when this changes is an orphan.
    pub settled_at: Time,
}

impl RuleUpdate {
    /// Whether it can be applied to a copy that has this version, or to no copy. A change can slip into a new
    /// connection ahead of the whole set, which then follows.
    pub fn follows_on(&self, version: Option<u64>) -> bool {
        self.since <= version && version <= Some(self.version)
    }
}

/// A rule that has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    pub target: IpNet,
    pub id: RuleId,
}

/// Filters that a controller expects to be committed, sent straight to the enforcers.
///
/// They carry their final ids. One for a target that has a filter adds to what that matches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provisional {
    /// The version of the rule set against which they were judged.
    pub version: u64,
    /// The version of the newest plan that the controller had.
    pub plan: u64,
    /// When the oldest evidence behind them reached a collector. A filter that is only sent again counts as new.
    pub arrived_at: Time,
    pub filters: Vec<ProvisionalFilter>,
    /// A change to the committed set, to be applied after the filters. Sent apart, it would wake each edge again.
    pub committed: Option<RuleUpdate>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvisionalFilter {
    pub filter: Filter,
    /// The sealed proof of its flood, which the edge keeps until the commit.
    pub warrant: Option<Bytes>,
    /// It is for a large flood, and may take the last tenth of the budget.
    pub is_large: bool,
    /// It is for several of a storm's victims. A slow edge installs other floods' filters first.
    pub is_cover: bool,
    /// When the newest record behind its proof reached a collector.
    pub arrived_at: Time,
    /// A digest of all that the controller's plan says of its target.
    pub grounds: u32,
    /// It widens or restates a rule, and so is void once that has ended.
    pub needs_rule: bool,
}

/// Between controllers. One sends provisional filters only on the assent of a majority.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Assent {
    Ask(u64),
    Give {
        /// The number that was asked with.
        ask: u64,
        /// `None` until the sender has caught up since it started.
        reached: Option<Reached>,
        /// The controllers that may still be acting on its assent.
        holders: Vec<NodeName>,
    },
}

/// How far a controller has followed the log: the versions of its rule set and of its newest plan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reached {
    pub rules: u64,
    pub plan: u64,
    /// The version of the newest plan whose second is settled. No assent waits for it.
    pub dated: u64,
}

/// From a controller that is in touch with a majority, to an edge that doubts its set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advice {
    /// A set of this version or a later one is current.
    pub version: u64,
}
