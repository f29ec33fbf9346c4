//! The proof of a flood, and the filter that answers it.

use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{
    Class, ClassLimit, ClassSet, Fingerprint, Level, Match, Matching, Mitigation, Selector, Seniority, Time,
    Volume,
};

/// A rule's name for life.
pub type RuleId = Arc<str>;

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
    /// Finer matches that do as well as `classes`. A crossing that only holds a rule has none.
    pub fingerprint: Option<Arc<Fingerprint>>,
    /// When the newest of the records behind it reached a collector.
    pub arrived_at: Time,
    pub detected_at: Time,
}

impl Crossing {
    /// What it asks a rule to match.
    pub fn matching(&self) -> Matching {
        Matching::new(self.classes, self.fingerprint.clone())
    }
}

/// The part of a filter that operators asked for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Manual {
    pub matches: Vec<Match>,
    /// The rule takes at least this step, whether or not its row accepts it.
    pub step: Mitigation,
}

/// What edges install for a rule.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Filter {
    pub rule_id: RuleId,
    pub target: IpNet,
    /// With `fingerprint`, the [`Matching`] for its floods.
    pub classes: ClassSet,
    pub fingerprint: Option<Arc<Fingerprint>>,
    pub manual: Option<Arc<Manual>>,
    /// The ranges inside the target that it spares: other customers' and never-block ones.
    pub except: Vec<IpNet>,
    /// What is done to the traffic that is matched for its floods.
    pub action: Action,
    /// The step that the rule has reached. An edge that cannot take that step goes on filtering.
    pub mitigation: Mitigation,
    pub seniority: Seniority,
}

impl Filter {
    pub fn matching(&self) -> Matching {
        Matching { classes: self.classes, fingerprint: self.fingerprint.clone() }
    }

    pub fn set_matching(&mut self, matching: Matching) {
        (self.classes, self.fingerprint) = (matching.classes, matching.fingerprint);
    }

    pub fn manual_matches(&self) -> &[Match] {
        self.manual.as_ref().map_or(&[], |manual| &manual.matches)
    }

    /// The matches for its floods, less those that an operator's leave nothing to do.
    pub fn automatic_matches(&self) -> impl Iterator<Item = Match> {
        let selectors = crate::fingerprint::selectors(self.classes, self.fingerprint.as_deref());
        let matches = selectors.map(|selector| Match { selector, action: self.action });
        matches.filter(|it| !self.manual_matches().iter().any(|manual| manual.holds(*it)))
    }

    /// The whole filter, part by part.
    pub fn matches(&self) -> impl Iterator<Item = Match> {
        self.manual_matches().iter().copied().chain(self.automatic_matches())
    }

    /// The selectors that answer a flood. An operator's rate limit that lets more through than the row's action does not.
    pub fn answering(&self) -> impl Iterator<Item = Selector> {
        let strict = self.matches().filter(|it| it.action.allowed_bps() <= self.action.allowed_bps());
        strict.map(|it| it.selector)
    }

    /// The classes of which those hit every packet.
    pub fn whole(&self) -> ClassSet {
        if self.is_coarse() { self.classes.as_matched() } else { Selector::whole_classes(self.answering()) }
    }

    /// The classes whose floods it answers, wholly or by a fingerprint.
    pub fn answered(&self) -> ClassSet {
        if self.manual.is_none() { self.classes } else { self.classes | self.whole() }
    }

    /// The narrowest classes that hold all of its matches.
    pub fn touched(&self) -> ClassSet {
        if self.is_coarse() {
            return self.classes;
        }
        self.matches().fold(ClassSet::NONE, |all, it| all | it.selector.classes())
    }

    /// Whether `classes` and `action` say all that it matches.
    pub fn is_coarse(&self) -> bool {
        self.fingerprint.is_none() && self.manual.is_none()
    }

    /// Whether it asks nothing of an edge, as when it is lifted.
    pub fn is_empty(&self) -> bool {
        self.classes.is_empty() && self.manual.is_none()
    }

    /// The step that it stands for. A blackhole drops everything, so it cannot stand for a rate limit.
    pub fn step(&self) -> Mitigation {
        match (self.mitigation, self.action) {
            (Mitigation::Blackhole, Action::RateLimit { .. }) => Mitigation::Filter,
            (mitigation, _) => mitigation,
        }
    }

    /// The classes of which it takes some from the target, or under a blackhole all.
    pub fn stopped(&self) -> ClassSet {
        if self.step() == Mitigation::Blackhole { ClassSet::ALL } else { self.touched() }
    }
}
