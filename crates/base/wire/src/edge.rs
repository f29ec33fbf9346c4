//! From an enforcer to every controller.

use std::collections::BTreeSet;

use bytes::Bytes;
use floodwall_model::{Abilities, NodeName, Time};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::drops::Drops;

/// How many of an edge's latest installations both sides remember.
pub const INSTALLATIONS: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeReport {
    /// The versions of the rule set that the edge has installed, but for what it `lacks`, since the last report, and when, oldest
    /// first. The current one is repeated each second, and earlier ones for a controller that was away.
    pub installed: Vec<(u64, Time)>,
    /// Set while changes wait for slow routers. `installed` then stays at the version before the oldest of them.
    pub queued: Option<Queued>,
    pub lacks: Lacks,
    /// Set in the first report after a second has ended.
    pub drops: Option<Drops>,
    /// `drops` has no lines, and lists only `orphans` as uncounted. All of it goes through a replica.
    pub are_drops_shared: bool,
    /// Why the edge does not hold what it should.
    pub trouble: Option<String>,
    /// Set while the filters leave the edge too few routes free: how many rules would not.
    pub room_for: Option<u32>,
    /// Set by an edge that counts routes: how many more ordinary floods may take.
    pub free_routes: Option<u32>,
    /// How fast its routers install changes, if that is stated.
    pub routes_per_second: Option<u32>,
    /// What is in effect of the filters that it lacks, where anything is, sorted by target.
    pub parts: Vec<Part>,
    /// The targets whose fingerprints it has no room for, in order. It matches whole protocols and signatures there.
    pub coarse: Vec<IpNet>,
    /// It asks for [`Advice`](crate::rules::Advice).
    pub wants_advice: bool,
    /// A provisional filter has waited for its commit for longer than that should take.
    pub has_overdue_filters: bool,
    /// What the edge can do beyond filtering.
    pub abilities: Abilities,
    /// Listed each second, until they are committed or dismissed.
    pub orphans: Vec<Orphan>,
    /// Those are only a sample, drawn anew each second. It lists them all when it is asked to.
    pub has_more_orphans: bool,
    /// The controllers that the enforcer cannot reach. The others pass the report on to them: a leader that
    /// never heard of an edge's drops would take a working block for the end of its flood.
    pub pass_to: Vec<NodeName>,
}

/// How far a paced edge has come with the filters of the newest rule set that it knows. Its ends may all be waiting.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Queued {
    pub version: u64,
    /// The targets whose filters are not yet as they are in that version.
    pub waiting: Vec<IpNet>,
}

/// What an edge's counters say of the traffic that its filters match.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Counting {
    /// It is one device, which counts all that it drops. The routers may export that too.
    #[default]
    Device,
    /// The same for any number of routers, each of which lets a rate limit's worth through.
    Routers,
    /// All that it drops is exported, whether or not it is counted too.
    Exported,
    /// It takes only some steps, and the traffic of other rules passes it.
    Partial,
    /// All that it drops is exported, and no counters are being posted to it.
    OnlyExported,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub target: IpNet,
    pub classes: floodwall_model::ClassSet,
    pub except: Vec<IpNet>,
}

/// The filters that are not in effect at an edge now, or only in part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lacks {
    Only(BTreeSet<IpNet>),
    /// The edge is failing, or has not been read yet, so none is known to be in effect.
    All,
}

impl Default for Lacks {
    fn default() -> Self {
        Self::Only(BTreeSet::new())
    }
}

impl Lacks {
    pub fn contains(&self, target: IpNet) -> bool {
        match self {
            Self::Only(targets) => targets.contains(&target),
            Self::All => true,
        }
    }
}

/// A provisional filter that a leader has settled without. The controllers that sent it may all have restarted since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orphan {
    pub target: IpNet,
    /// When its newest proof arrived. A dismissal leaves the filter of any later one.
    pub arrived_at: Time,
    /// The version of the edge's committed set.
    pub version: u64,
    pub warrants: Vec<Bytes>,
    /// The filter has dropped something since it was installed.
    pub has_dropped: bool,
}
