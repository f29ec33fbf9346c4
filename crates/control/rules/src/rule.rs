//! A rule, with its evidence and its story.

use std::fmt;
use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{
    ClassLimit, ClassSet, Crossing, Filter, Matching, Mitigation, RuleId, Selector, Time, Volume,
};
use ipnet::IpNet;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::policy::Forbidden;
use crate::{Description, Measure, Order, Sighting, Warning};

/// A timeline keeps its first step, its last change of hands and the latest steps, this many in all.
const TIMELINE_STEPS: usize = 32;
/// This long after its commit, the largest plan has taken effect, and a description holds no earlier sample.
const HANDOVER_MS: i64 = 60_000;

/// A rule, or an alert: a flood that is reported and not blocked, whose filter is what would block it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rule {
    pub filter: Filter,
    /// Empty for an alert outside customer space.
    pub customer: String,
    /// That of its present attack. A rule that no flood began is in none.
    pub incident: Option<RuleId>,
    pub origin: Origin,
    /// What operators have asked for, and has not run out.
    pub orders: Vec<Order>,
    /// The version of the rule set in which an operator last gave it orders, or else in which it began. A flood's rule
    /// from 0.6.0 or before has zero instead.
    pub revision: u64,
    /// The crossing that started it. An operator's rule has none.
    pub evidence: Option<Crossing>,
    /// The limits that its flood has crossed.
    pub crossed: Vec<ClassLimit>,
    /// Where the traffic that it matches comes from, and what it looks like.
    pub description: Option<Arc<Description>>,
    /// Set for an alert on what a customer sends, or on what goes to no customer.
    pub sighting: Option<Box<Sighting>>,
    /// Set for an alert on trouble that is under every limit.
    #[serde(default)]
    pub warning: Option<Box<Warning>>,
    pub detected_at: Time,
    pub acknowledged_at: Time,
    /// When the last enforcer confirmed it.
    pub installed_at: Option<Time>,
    /// Those that the cluster has had at any time while it stood.
    pub edge_kinds: floodwall_model::EdgeKinds,
    /// How many quiet seconds in a row withdraw it. `None` for an operator's rule.
    pub hold_seconds: Option<u32>,
    /// The version of the rule set in which it began.
    pub first_version: u64,
    /// The version of the rule set in which its filter last changed.
    pub version: u64,
    /// The most that its flood is known to have been: what proved it, or what the edges have dropped in a second.
    pub peak: Volume,
    pub lifting: Lifting,
    /// For display only. Nothing is decided from it.
    pub timeline: Vec<Step>,
    pub ending: Option<Ending>,
}

/// A rule's filter is lifted off the edges to see whether its flood goes on. Any change to the rule puts it back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifting {
    pub is_lifted: bool,
    /// It was lifted until the rule's latest change. Nothing reads this, but stored rules have it.
    pub was_lifted: bool,
    /// How often it has been lifted. The long hold doubles each time.
    pub times: u32,
}

impl Lifting {
    /// Follows one of the rule's changes.
    pub fn follow(&mut self, change: &Change) {
        if !matches!(change, Change::Installed | Change::Peaked(_)) {
            self.was_lifted = std::mem::replace(&mut self.is_lifted, *change == Change::Lifted);
            self.times += u32::from(self.is_lifted);
        }
    }
}

impl Rule {
    /// A rule that begins at `at` with nothing known of its flood.
    pub fn new(filter: Filter, customer: String, origin: Origin, at: Time) -> Self {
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
            warning: None,
            detected_at: at,
            acknowledged_at: at,
            installed_at: None,
            edge_kinds: floodwall_model::EdgeKinds::UNKNOWN,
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

    pub fn id(&self) -> &RuleId {
        &self.filter.rule_id
    }

    pub fn target(&self) -> IpNet {
        self.filter.target
    }

    /// Whether any of its floods was picked for its customer's total.
    pub fn is_for_total(&self) -> bool {
        self.crossed.iter().any(ClassLimit::is_of_total)
    }

    pub fn is_outbound(&self) -> bool {
        self.origin == Origin::Alert(Unblocked::Outbound)
    }

    /// As in [`Sighting`].
    pub fn top_sources(&self) -> impl Iterator<Item = (IpAddr, Volume)> {
        self.sighting.iter().flat_map(|it| &it.top_sources).map(|(source, peak)| (source.addr(), *peak))
    }

    pub fn is_alert(&self) -> bool {
        matches!(self.origin, Origin::Alert(_))
    }

    /// Whether it is an alert for a built-in limit, and so new that its flood may only be on its way over a chosen one.
    pub fn is_forerunner(&self, now: Time) -> bool {
        self.origin == Origin::Alert(Unblocked::BuiltInLimit)
            && now.ms_since(self.acknowledged_at).abs() < 1000
    }

    /// For an alert, the target of the wider rule that it was last said to be dropped by.
    pub fn dropped_by(&self) -> Option<IpNet> {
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

    pub fn is_lifted(&self) -> bool {
        self.lifting.is_lifted
    }

    /// The floods that the edges answer for it now.
    pub fn matched(&self) -> Matching {
        if self.is_lifted() { Matching::NONE } else { self.filter.answer() }
    }

    /// The share of the usual traffic that its matches hit, if that is known. Nothing measures an operator's.
    pub fn collateral(&self) -> Option<f64> {
        self.filter.fingerprint.as_ref()?.collateral_share().filter(|_| self.filter.ordered().is_empty())
    }

    /// When its present flood was detected. One that returns to an operator's rule comes long after `detected_at`.
    pub fn proved_at(&self) -> Time {
        self.evidence.iter().fold(self.detected_at, |at, proof| at.max(proof.detected_at))
    }

    /// The second of traffic that proved the flood.
    pub fn measured(&self) -> Volume {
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
    pub fn note(&mut self, at: Time, change: Change) {
        self.lifting.follow(&change);
        if self.timeline.len() == TIMELINE_STEPS {
            let last_reassigned = self.timeline.iter().rposition(|step| step.change == Change::Reassigned);
            self.timeline.remove(1 + usize::from(last_reassigned == Some(1)));
        }
        self.timeline.push(Step { at, change });
    }

    /// When a plan gave it to its customer, if what was seen at some time may be an earlier owner's.
    fn reassigned_since(&self, seen_at: Time) -> Option<Time> {
        let last = self.timeline.iter().rfind(|step| step.change == Change::Reassigned)?;
        (seen_at.ms_since(last.at) <= HANDOVER_MS).then_some(last.at)
    }

    /// When a plan gave it to its customer, if an earlier owner got the flood that proved it.
    pub fn inherited_at(&self) -> Option<Time> {
        self.reassigned_since(self.proved_at())
    }

    /// Itself, if what it says of its flood and of the usual traffic is its customer's to know.
    pub fn with_own_flood(&self) -> Option<&Self> {
        self.inherited_at().is_none().then_some(self)
    }

    /// Its description, unless that may be of what an earlier owner of its target got.
    pub fn own_description(&self) -> Option<&Description> {
        self.description.as_deref().filter(|it| self.reassigned_since(it.at).is_none())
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
    pub const PROMPT_MS: i64 = 2000;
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
pub enum Origin {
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
pub enum Unblocked {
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
    /// It is no flood that was proved.
    Warning,
}

impl fmt::Display for Unblocked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::AlertOnly => f.write_str("alert-only is set"),
            Self::Outbound => f.write_str("the address is sending it, and no rule stops outbound traffic"),
            Self::Unlisted => f.write_str("no row of the customer file owns the addresses that it goes to"),
            Self::Warning => f.write_str("this is only a warning"),
            Self::Paused => f.write_str("blocking is paused"),
            Self::Suppressed { .. } => f.write_str("an operator withdrew its rule"),
            Self::Forbidden(why) => why.fmt(f),
            Self::Budget => f.write_str("the rule budget is spent, and no neighbours can share a rule"),
            Self::BuiltInLimit => f.write_str(
                "nobody chose the limit that it crossed; set one in the customer file or under [limits]",
            ),
        }
    }
}

/// One line of a rule's timeline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub at: Time,
    pub change: Change,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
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

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Detected => f.write_str("detected"),
            Self::Acknowledged => f.write_str("acknowledged"),
            Self::Installed => f.write_str("installed at every edge"),
            Self::Widened { added } => write!(f, "widened to {}", names(*added)),
            Self::Refitted(selectors) => write!(f, "now matches {}", selectors.iter().format("; ")),
            Self::Expired(measures) => {
                let each = measures.iter().map(|measure| match measure {
                    Measure::Match { selector, .. } => selector.to_string(),
                    Measure::Step { step, .. } => step.to_string(),
                });
                write!(f, "an operator's order ended: {}", each.format("; "))
            }
            Self::Narrowed { removed } => {
                write!(f, "its flood is over, so {} is matched only as operators asked", names(*removed))
            }
            Self::Sifted { kept } => {
                write!(f, "narrowed to {}, since all else has been under its limits", names(*kept))
            }
            Self::TakenOver { by } => write!(f, "taken over by {by}"),
            Self::Replanned | Self::Reassigned => f.write_str("adjusted to a new configuration"),
            Self::Unblocked(why) => write!(f, "not blocked: {why}"),
            Self::DroppedBy(wider) => write!(f, "dropped by the rule on {wider}"),
            Self::Ended(by) => write!(f, "ended: {by}"),
            Self::Lifted => f.write_str("filter lifted, to see whether the flood goes on"),
            Self::Stepped { to, .. } => f.write_str(match to {
                Mitigation::Filter => "stepped down to a filter",
                Mitigation::Divert => "diverted to the scrubbing centre",
                Mitigation::Blackhole => "blackholed: all traffic to the target is dropped",
            }),
            Self::Restored => f.write_str("filter put back"),
            Self::Peaked(_) => f.write_str("peaked"),
        }
    }
}

fn names(classes: ClassSet) -> String {
    let whole = classes.whole_protocols().map(|protocol| protocol.to_string());
    whole.chain(classes.signatures().map(|class| class.to_string())).collect::<Vec<_>>().join(", ")
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ending {
    pub at: Time,
    pub by: EndedBy,
    /// The first version of the rule set without it.
    pub version: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EndedBy {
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
    /// A new plan has none of an alert's addresses.
    Unmeasured,
    /// A warning's cause has gone.
    Calm,
}

impl fmt::Display for EndedBy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Calm => f.write_str("it has been calm for five minutes"),
            Self::Quiet => f.write_str("its traffic stayed under the limit"),
            Self::Operator { by, comment, .. } if comment.is_empty() => write!(f, "withdrawn by {by}"),
            Self::Operator { by, comment, .. } => write!(f, "withdrawn by {by}: {comment}"),
            Self::Plan(why) => write!(f, "the new configuration forbids it: {why}"),
            Self::Unwatched => f.write_str("the new configuration removes its limit, or changes its owner"),
            Self::Unmeasured => {
                f.write_str("it has left the customer file, so its traffic is no longer measured")
            }
            Self::Expired => f.write_str("its operator's order ended"),
            Self::Replaced(id) => write!(f, "replaced by rule {id}"),
        }
    }
}
