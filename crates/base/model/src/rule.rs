//! The proof of a flood, and the filter that answers it.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{Class, ClassLimit, ClassSet, Level, Match, Mitigation, Selector, Seniority, Time, Volume};

/// A rule's name for life.
pub type RuleId = std::sync::Arc<str>;

/// What an edge does to the traffic that a filter matches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    #[default]
    Drop,
    /// Each edge lets this many bits a second through.
    RateLimit { bps: u64 },
}

impl Action {
    /// The bits a second that it lets through.
    pub fn allowed_bps(self) -> u64 {
        if let Self::RateLimit { bps } = self { bps } else { 0 }
    }
}

/// An aggregator's proof, from lower bounds, that a target crossed a limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crossing {
    pub target: IpNet,
    pub level: Level,
    /// The limit that was crossed, and the traffic that it applies to.
    pub limit: ClassLimit,
    /// The version of the plan that `limit` is from. It is 0 if that is not known.
    pub plan: u64,
    /// Only a limit that nobody chose was crossed, so the flood gets an alert and no rule.
    pub built_in: bool,
    /// The end of the one-second span that crossed it.
    pub span_end: Time,
    /// The span's traffic, less that of narrower targets that are over their limits or have a rule.
    pub traffic: Vec<(Class, Volume)>,
    /// What the target's rule matched, as far as the aggregator knew; empty if it knew of no rule.
    /// A crossing widens a rule only if this is still what the rule matches.
    pub matched: ClassSet,
    /// What a rule must match to leave the target under its limits. It includes `matched`. It is empty if a
    /// ruled target is over its limit and that may be chance, which holds the rule and can start no other.
    pub classes: ClassSet,
    /// When the newest of the records behind it reached a collector.
    pub arrived_at: Time,
    pub detected_at: Time,
}

/// What edges install for a rule.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Filter {
    pub rule_id: RuleId,
    pub target: IpNet,
    pub classes: ClassSet,
    /// The ranges inside the target that it spares: other customers' and never-block ones.
    pub except: Vec<IpNet>,
    pub action: Action,
    /// The step that the rule has reached. An edge that cannot take that step goes on filtering.
    pub mitigation: Mitigation,
    pub seniority: Seniority,
}

impl Filter {
    /// The whole filter, part by part.
    pub fn matches(&self) -> impl Iterator<Item = Match> {
        Selector::for_classes(self.classes).map(|selector| Match { selector, action: self.action })
    }

    /// The step that it stands for. A blackhole drops everything, so it cannot stand for a rate limit.
    pub fn step(&self) -> Mitigation {
        match (self.mitigation, self.action) {
            (Mitigation::Blackhole, Action::RateLimit { .. }) => Mitigation::Filter,
            (mitigation, _) => mitigation,
        }
    }

    /// The traffic that it takes from the target: under a blackhole, all of it.
    pub fn stopped(&self) -> ClassSet {
        if self.step() == Mitigation::Blackhole { ClassSet::ALL } else { self.classes }
    }
}
