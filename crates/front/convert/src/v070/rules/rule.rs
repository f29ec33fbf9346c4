//! A rule, with its evidence and its story.

use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::v070::model::{
    ClassLimit, ClassSet, Crossing, Filter, Matching, Mitigation, RuleId, Selector, Time, Volume,
};
use crate::v070::rules::policy::Forbidden;
use crate::v070::rules::{Description, Measure, Order, Sighting};

/// A timeline keeps its first step, its last change of hands and the latest steps, this many in all.
const TIMELINE_STEPS: usize = 32;

/// A rule, or an alert: a flood that is reported and not blocked, whose filter is what would block it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rule {
    pub(crate) filter: Filter,
    /// Empty for an alert outside customer space.
    pub(crate) customer: String,
    /// That of its present attack. A rule that no flood began is in none.
    pub(crate) incident: Option<RuleId>,
    pub(crate) origin: Origin,
    /// What operators have asked for, and has not run out.
    pub(crate) orders: Vec<Order>,
    /// The version of the rule set in which an operator last gave it orders, or else in which it began. A flood's rule
    /// from 0.6.0 or before has zero instead.
    pub(crate) revision: u64,
    /// The crossing that started it. An operator's rule has none.
    pub(crate) evidence: Option<Crossing>,
    /// The limits that its flood has crossed.
    pub(crate) crossed: Vec<ClassLimit>,
    /// Where the traffic that it matches comes from, and what it looks like.
    pub(crate) description: Option<Arc<Description>>,
    /// Set for an alert on what a customer sends, or on what goes to no customer.
    pub(crate) sighting: Option<Box<Sighting>>,
    pub(crate) detected_at: Time,
    pub(crate) acknowledged_at: Time,
    /// When the last enforcer confirmed it.
    pub(crate) installed_at: Option<Time>,
    /// Those that the cluster has had at any time while it stood.
    pub(crate) edge_kinds: crate::v070::model::EdgeKinds,
    /// How many quiet seconds in a row withdraw it. `None` for an operator's rule.
    pub(crate) hold_seconds: Option<u32>,
    /// The version of the rule set in which it began.
    pub(crate) first_version: u64,
    /// The version of the rule set in which its filter last changed.
    pub(crate) version: u64,
    /// The most that its flood is known to have been: what proved it, or what the edges have dropped in a second.
    pub(crate) peak: Volume,
    pub(crate) lifting: Lifting,
    /// For display only. Nothing is decided from it.
    pub(crate) timeline: Vec<Step>,
    pub(crate) ending: Option<Ending>,
}

/// A rule's filter is lifted off the edges to see whether its flood goes on. Any change to the rule puts it back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lifting {
    pub(crate) is_lifted: bool,
    /// It was lifted until the rule's latest change. Nothing reads this, but stored rules have it.
    pub(crate) was_lifted: bool,
    /// How often it has been lifted. The long hold doubles each time.
    pub(crate) times: u32,
}

impl Lifting {
    /// Follows one of the rule's changes.
    pub(crate) fn follow(&mut self, change: &Change) {
        if !matches!(change, Change::Installed | Change::Peaked(_)) {
            self.was_lifted = std::mem::replace(&mut self.is_lifted, *change == Change::Lifted);
            self.times += u32::from(self.is_lifted);
        }
    }
}

impl Rule {
    /// A rule that begins at `at` with nothing known of its flood.
    pub(crate) fn new(filter: Filter, customer: String, origin: Origin, at: Time) -> Self {
        Self {
            filter,
            customer,
            incident: None,
            origin,
            orders: Vec::new(),
            revision: 0,
            evidence: None,
            crossed: Vec::new(),
            description: None,
            sighting: None,
            detected_at: at,
            acknowledged_at: at,
            installed_at: None,
            edge_kinds: crate::v070::model::EdgeKinds::UNKNOWN,
            hold_seconds: None,
            first_version: 0,
            version: 0,
            peak: Volume::ZERO,
            lifting: Lifting::default(),
            timeline: vec![Step { at, change: Change::Acknowledged }],
            ending: None,
        }
    }

    /// The same for a flood that `evidence` proved.
    pub(crate) fn proved(
        filter: Filter,
        customer: String,
        origin: Origin,
        evidence: &Crossing,
        at: Time,
    ) -> Self {
        let mut rule = Self::new(filter, customer, origin, at.max(evidence.detected_at));
        rule.evidence = Some(evidence.clone());
        rule.crossed.push(evidence.crossed());
        rule.detected_at = evidence.detected_at;
        rule.peak = rule.measured();
        rule.timeline.insert(0, Step { at: evidence.detected_at, change: Change::Detected });
        rule
    }

    pub(crate) fn id(&self) -> &RuleId {
        &self.filter.rule_id
    }

    pub(crate) fn target(&self) -> IpNet {
        self.filter.target
    }

    pub(crate) fn is_outbound(&self) -> bool {
        self.origin == Origin::Alert(Unblocked::Outbound)
    }

    pub(crate) fn is_alert(&self) -> bool {
        matches!(self.origin, Origin::Alert(_))
    }

    /// Whether it is an alert for a built-in limit, and so new that its flood may only be on its way over a chosen one.
    pub(crate) fn is_forerunner(&self, now: Time) -> bool {
        self.origin == Origin::Alert(Unblocked::BuiltInLimit)
            && now.ms_since(self.acknowledged_at).abs() < 1000
    }

    /// For an alert, the target of the wider rule that it was last said to be dropped by.
    pub(crate) fn dropped_by(&self) -> Option<IpNet> {
        self.timeline.iter().rev().find_map(|step| match step.change {
            Change::DroppedBy(wider) => Some(Some(wider)),
            Change::Unblocked(_) => Some(None),
            _ => None,
        })?
    }

    /// Whether evidence started it, and no operator has taken it over.
    pub(crate) fn is_automatic(&self) -> bool {
        matches!(self.origin, Origin::Automatic | Origin::Cover)
    }

    pub(crate) fn is_lifted(&self) -> bool {
        self.lifting.is_lifted
    }

    /// The floods that the edges answer for it now.
    pub(crate) fn matched(&self) -> Matching {
        if self.is_lifted() { Matching::NONE } else { self.filter.answer() }
    }

    /// The second of traffic that proved the flood.
    pub(crate) fn measured(&self) -> Volume {
        self.evidence.iter().flat_map(|crossing| &crossing.traffic).map(|(_, volume)| *volume).sum()
    }

    /// The timeline shows only the latest peak.
    pub(crate) fn note_peak(&mut self, at: Time, dropped: Volume) {
        let peak = self.peak.zip(dropped, u64::max);
        if std::mem::replace(&mut self.peak, peak) != peak {
            self.timeline.retain(|step| !matches!(step.change, Change::Peaked(_)));
            self.note(at, Change::Peaked(peak));
        }
    }

    /// Records a change.
    pub(crate) fn note(&mut self, at: Time, change: Change) {
        self.lifting.follow(&change);
        if self.timeline.len() == TIMELINE_STEPS {
            let last_reassigned = self.timeline.iter().rposition(|step| step.change == Change::Reassigned);
            self.timeline.remove(1 + usize::from(last_reassigned == Some(1)));
        }
        self.timeline.push(Step { at, change });
    }

    pub(crate) fn postpone_end(&mut self, until: Time) {
        let ending = self.ending.iter_mut().map(|it| &mut it.at);
        ending.chain(self.timeline.last_mut().map(|it| &mut it.at)).for_each(|at| *at = until.max(*at));
    }

    /// Moves the acknowledgement, and any step that was proposed before it, to the time of the commit.
    pub(crate) fn redate(&mut self, committed_at: Time) {
        self.acknowledged_at = committed_at;
        for step in self.timeline.iter_mut().filter(|step| step.change != Change::Detected) {
            step.at = step.at.max(committed_at);
        }
    }
}

impl Ending {
    /// An end is dated from its proposal, unless its commit came more than this much later.
    pub(crate) const PROMPT_MS: i64 = 2000;
}

/// Adds limits to those that a flood has crossed, keeping the tightest for each set of classes.
pub(crate) fn add_crossed<'a>(
    crossed: &mut Vec<ClassLimit>,
    limits: impl IntoIterator<Item = &'a ClassLimit>,
) {
    for new in limits {
        match crossed.iter_mut().find(|old| old.classes == new.classes) {
            Some(old) => old.limit = old.limit.tighter(new.limit),
            None => crossed.push(*new),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Origin {
    /// The target crossed a limit.
    Automatic,
    /// The budget was short, so this rule stands for several floods on neighbouring targets.
    Cover,
    /// It has orders, the last of them from this operator.
    Operator {
        by: String,
        comment: String,
    },
    Alert(Unblocked),
}

/// Why a flood is not blocked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Unblocked {
    AlertOnly,
    Paused,
    Suppressed {
        until: Time,
    },
    Forbidden(Forbidden),
    Budget,
    /// The flood crossed only a limit that nobody chose.
    BuiltInLimit,
    /// The target is sending it.
    Outbound,
    /// No row owns the addresses that it goes to.
    Unlisted,
}

/// One line of a rule's timeline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Step {
    pub(crate) at: Time,
    pub(crate) change: Change,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Change {
    Detected,
    Acknowledged,
    Installed,
    Widened {
        added: ClassSet,
    },
    /// An operator took it over, or restated it.
    TakenOver {
        by: String,
    },
    /// A new plan changed what it spares or what it does.
    Replanned,
    /// An alert's flood is now left alone for another reason.
    Unblocked(Unblocked),
    Ended(EndedBy),
    /// Its filter was taken off the edges, which hid whether the flood goes on.
    Lifted,
    Restored,
    /// The edges' drops showed the flood to be this large in a second. The filter is as it was.
    Peaked(Volume),
    /// It moved to another step, when its flood was this large in a second. The size is zero for any other cause.
    Stepped {
        to: Mitigation,
        size: Volume,
    },
    /// An operator's rule no longer matches what floods had added to it.
    Narrowed {
        removed: ClassSet,
    },
    /// Only these classes may still be flooded, so that its counters come to hold no others.
    Sifted {
        kept: ClassSet,
    },
    /// An alert's flood is now dropped by the rule on this wider target.
    DroppedBy(IpNet),
    /// Its flood is now matched by these.
    Refitted(Vec<Selector>),
    /// These orders have run out, or its row no longer accepts them.
    Expired(Vec<Measure>),
    /// A new plan gave its target to another customer.
    Reassigned,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ending {
    pub(crate) at: Time,
    pub(crate) by: EndedBy,
    /// The first version of the rule set without it.
    pub(crate) version: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum EndedBy {
    Quiet,
    Operator {
        by: String,
        comment: String,
        suppressed_until: Time,
    },
    /// A new plan does not allow it.
    Plan(Unblocked),
    /// This rule took its place: a cover for a rule, or any rule for an alert.
    Replaced(RuleId),
    /// Its last order has run out, or its row no longer accepts that.
    Expired,
    /// A new plan removes an alert's limit, or gives its addresses to somebody else.
    Unwatched,
}
