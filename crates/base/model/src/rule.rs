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
    /// With [`Level::Customer`], the target is one of those chosen to bring its customer's total under `limit`.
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
    /// A rule around an unruled target, and its matches, if its specimens show that they stop the flood. The controllers cannot
    /// tell that from its classes, and must not call an alert's flood unblocked.
    #[serde(default)]
    pub stopped_by: Option<Box<(IpNet, Vec<Selector>)>>,
    /// When the newest of the records behind it reached a collector.
    pub arrived_at: Time,
    pub detected_at: Time,
}

impl Crossing {
    /// Whether it only offers other matches for a flood that has been proved already.
    pub fn is_refit(&self) -> bool {
        self.traffic.is_empty() && self.fingerprint.is_some()
    }

    /// All of the span's traffic.
    pub fn volume(&self) -> Volume {
        self.traffic.iter().map(|(_, volume)| *volume).sum()
    }

    /// Its limit, as a rule keeps it.
    pub fn crossed(&self) -> ClassLimit {
        if self.level == Level::Customer { ClassLimit::of_total(self.limit.limit) } else { self.limit }
    }

    /// What it asks a rule to match.
    pub fn matching(&self) -> Matching {
        Matching::new(self.classes, self.fingerprint.clone())
    }
}

/// The part of a filter that operators asked for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Manual {
    pub matches: Vec<ManualMatch>,
    /// An admin has ordered this step, so edges take it whether or not the row accepts it.
    pub step: Mitigation,
    #[serde(default)]
    pub reach: Option<Reach>,
    #[serde(default)]
    pub tags: Vec<Tag>,
}

/// The communities for one order's routes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tag {
    /// The order's step, and its match if that is to filter.
    pub step: Mitigation,
    pub selector: Option<Selector>,
    pub communities: crate::Communities,
}

/// A filter spares its customer's inner rows that accept less than its own row does. An order with an action of its own
/// owes nothing to any row, so it reaches into those.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reach {
    /// Sorted and apart, and inside the filter's `except`.
    pub prefixes: Vec<IpNet>,
    pub matches: Vec<Match>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ManualMatch {
    pub selector: Selector,
    /// With none, it is treated like a flood's match: it takes the filter's action, and gives way to a diversion.
    pub action: Option<Action>,
    /// The version of the rule set before which it has no turn at a full edge.
    pub since: u64,
    /// Set, to a version of the rule set, once it is about to run out. Edges go on applying it, but it answers no flood any more.
    #[serde(default)]
    pub ending_from: Option<u64>,
}

impl ManualMatch {
    pub fn new(selector: Selector, action: Option<Action>, since: u64) -> Self {
        Self { selector, action, since, ending_from: None }
    }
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
    /// The ranges inside the target that it spares: other customers', never-block ones, and but for its [`Reach`], the rows
    /// that accept less.
    pub except: Vec<IpNet>,
    /// What is done to the traffic that is matched for its floods.
    pub action: Action,
    /// The step that the rule has reached. An edge that cannot take that step goes on filtering.
    pub mitigation: Mitigation,
    pub seniority: Seniority,
}

impl Filter {
    /// Drops all of a target's traffic.
    pub fn dropping(rule_id: RuleId, target: IpNet) -> Self {
        Self {
            rule_id,
            target,
            classes: ClassSet::ALL,
            fingerprint: None,
            manual: None,
            except: Vec::new(),
            action: Action::Drop,
            mitigation: Mitigation::Filter,
            seniority: Seniority::default(),
        }
    }

    pub fn matching(&self) -> Matching {
        Matching { classes: self.classes, fingerprint: self.fingerprint.clone() }
    }

    pub fn set_matching(&mut self, matching: Matching) {
        (self.classes, self.fingerprint) = (matching.classes, matching.fingerprint);
    }

    /// Has it match more for its floods, or match them otherwise. What operators stop whole is not taken for a flood's.
    pub fn widen(&mut self, more: &Matching) {
        let classes = more.classes.without(Selector::whole_classes(self.manual_answers()));
        self.set_matching(self.matching().join(&Matching::new(classes, more.fingerprint.clone())));
    }

    /// What a flood's [`Matching`] is compared with, to see whether it asks for anything new.
    pub fn answer(&self) -> Matching {
        Matching { classes: self.answered(), fingerprint: self.fingerprint.clone() }
    }

    pub fn ordered(&self) -> &[ManualMatch] {
        self.manual.as_ref().map_or(&[], |manual| &manual.matches)
    }

    pub fn reach(&self) -> Option<&Reach> {
        self.manual.as_ref()?.reach.as_ref()
    }

    pub fn manual_matches(&self) -> impl Iterator<Item = Match> {
        self.ordered()
            .iter()
            .map(|it| Match { selector: it.selector, action: it.action.unwrap_or(self.action) })
    }

    /// The whole filter, part by part.
    pub fn matches(&self) -> impl Iterator<Item = Match> {
        self.matches_with(crate::fingerprint::selectors(self.classes, self.fingerprint.as_deref()))
    }

    /// What it comes to at an edge that has no room for its fingerprint.
    pub fn coarse_matches(&self) -> impl Iterator<Item = Match> {
        self.matches_with(Selector::for_classes(self.classes))
    }

    /// The operators' matches, and those for its floods that these leave something to do.
    pub fn matches_with(&self, automatic: impl Iterator<Item = Selector>) -> impl Iterator<Item = Match> {
        let automatic = automatic.map(|selector| Match { selector, action: self.action });
        self.manual_matches().chain(automatic.filter(|it| !self.manual_matches().any(|own| own.holds(*it))))
    }

    /// The matches that describe it. Under a blackhole, that is all traffic.
    pub fn shown_matches(&self) -> Vec<Match> {
        let all =
            Selector::for_classes(ClassSet::ALL).map(|selector| Match { selector, action: Action::Drop });
        if self.step() == Mitigation::Blackhole { all.collect() } else { self.matches().collect() }
    }

    /// The strictest of its matches' actions, and the most lenient.
    pub fn actions(&self) -> [Action; 2] {
        let all = || self.shown_matches().into_iter().map(|it| it.action);
        let ends = match self.manual {
            Some(_) => [all().min_by_key(|it| it.allowed_bps()), all().max_by_key(|it| it.allowed_bps())],
            None => [None; 2],
        };
        ends.map(|action| action.unwrap_or(self.action))
    }

    /// An operator's rate limit that lets more through than the row's action is no answer, and nor is a match that is ending.
    fn manual_answers(&self) -> impl Iterator<Item = Selector> {
        let is_strict =
            |it: &ManualMatch| it.action.is_none_or(|its| its.allowed_bps() <= self.action.allowed_bps());
        self.ordered()
            .iter()
            .filter(move |it| it.ending_from.is_none() && is_strict(it))
            .map(|it| it.selector)
    }

    /// The selectors that answer a flood.
    pub fn answering(&self) -> impl Iterator<Item = Selector> {
        let automatic = crate::fingerprint::selectors(self.classes, self.fingerprint.as_deref());
        self.manual_answers().chain(automatic.filter(|it| !self.manual_answers().any(|own| own.holds(*it))))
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
