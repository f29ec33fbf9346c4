use std::fmt;
use std::sync::Arc;

use floodwall_model::{
    ClassLimit, ClassSet, Crossing, Filter, Matching, Mitigation, RuleId, Selector, Time, Volume,
};
use ipnet::IpNet;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::v080::rules::policy::Forbidden;
use crate::v080::rules::{Description, Measure, Order, Sighting, Warning};
const TIMELINE_STEPS: usize = 32;
const HANDOVER_MS: i64 = 60_000;
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rule {
    pub(crate) filter: Filter,
    pub(crate) customer: String,
    pub(crate) incident: Option<RuleId>,
    pub(crate) origin: Origin,
    pub(crate) orders: Vec<Order>,
    pub(crate) revision: u64,
    pub(crate) evidence: Option<Crossing>,
    pub(crate) crossed: Vec<ClassLimit>,
    pub(crate) description: Option<Arc<Description>>,
    pub(crate) sighting: Option<Box<Sighting>>,
    #[serde(default)]
    pub(crate) warning: Option<Box<Warning>>,
    pub(crate) detected_at: Time,
    pub(crate) acknowledged_at: Time,
    pub(crate) installed_at: Option<Time>,
    pub(crate) edge_kinds: floodwall_model::EdgeKinds,
    pub(crate) hold_seconds: Option<u32>,
    pub(crate) first_version: u64,
    pub(crate) version: u64,
    pub(crate) peak: Volume,
    pub(crate) lifting: Lifting,
    pub(crate) timeline: Vec<Step>,
    pub(crate) ending: Option<Ending>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lifting {
    pub(crate) is_lifted: bool,
    pub(crate) was_lifted: bool,
    pub(crate) times: u32,
}

impl Lifting {
    pub(crate) fn follow(&mut self, change: &Change) {
        if !matches!(change, Change::Installed | Change::Peaked(_)) {
            self.was_lifted = std::mem::replace(&mut self.is_lifted, *change == Change::Lifted);
            self.times += u32::from(self.is_lifted);
        }
    }
}

impl Rule {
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

    pub(crate) fn is_forerunner(&self, now: Time) -> bool {
        self.origin == Origin::Alert(Unblocked::BuiltInLimit)
            && now.ms_since(self.acknowledged_at).abs() < 1000
    }

    pub(crate) fn dropped_by(&self) -> Option<IpNet> {
        self.timeline.iter().rev().find_map(|step| match step.change {
            Change::DroppedBy(wider) => Some(Some(wider)),
            Change::Unblocked(_) => Some(None),
            _ => None,
        })?
    }

    pub(crate) fn is_automatic(&self) -> bool {
        matches!(self.origin, Origin::Automatic | Origin::Cover)
    }

    pub(crate) fn is_lifted(&self) -> bool {
        self.lifting.is_lifted
    }

    pub(crate) fn matched(&self) -> Matching {
        if self.is_lifted() { Matching::NONE } else { self.filter.answer() }
    }

    pub(crate) fn measured(&self) -> Volume {
        self.evidence.iter().flat_map(|crossing| &crossing.traffic).map(|(_, volume)| *volume).sum()
    }

    pub(crate) fn note_peak(&mut self, at: Time, dropped: Volume) {
        let peak = self.peak.zip(dropped, u64::max);
        if std::mem::replace(&mut self.peak, peak) != peak {
            self.timeline.retain(|step| !matches!(step.change, Change::Peaked(_)));
            self.note(at, Change::Peaked(peak));
        }
    }

    pub(crate) fn note(&mut self, at: Time, change: Change) {
        self.lifting.follow(&change);
        if self.timeline.len() == TIMELINE_STEPS {
            let last_reassigned = self.timeline.iter().rposition(|step| step.change == Change::Reassigned);
            self.timeline.remove(1 + usize::from(last_reassigned == Some(1)));
        }
        self.timeline.push(Step { at, change });
    }

    fn reassigned_since(&self, seen_at: Time) -> Option<Time> {
        let last = self.timeline.iter().rfind(|step| step.change == Change::Reassigned)?;
        (seen_at.ms_since(last.at) <= HANDOVER_MS).then_some(last.at)
    }

    pub(crate) fn own_description(&self) -> Option<&Description> {
        self.description.as_deref().filter(|it| self.reassigned_since(it.at).is_none())
    }

    pub(crate) fn postpone_end(&mut self, until: Time) {
        let ending = self.ending.iter_mut().map(|it| &mut it.at);
        ending.chain(self.timeline.last_mut().map(|it| &mut it.at)).for_each(|at| *at = until.max(*at));
    }

    pub(crate) fn redate(&mut self, committed_at: Time) {
        self.acknowledged_at = committed_at;
        for step in self.timeline.iter_mut().filter(|step| step.change != Change::Detected) {
            step.at = step.at.max(committed_at);
        }
    }
}

impl Ending {
    pub(crate) const PROMPT_MS: i64 = 2000;
}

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
    Automatic,
    Cover,
    Operator { by: String, comment: String },
    Alert(Unblocked),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Unblocked {
    AlertOnly,
    Paused,
    Suppressed { until: Time },
    Forbidden(Forbidden),
    Budget,
    BuiltInLimit,
    Outbound,
    Unlisted,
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
    Widened { added: ClassSet },
    TakenOver { by: String },
    Replanned,
    Unblocked(Unblocked),
    Ended(EndedBy),
    Lifted,
    Restored,
    Peaked(Volume),
    Stepped { to: Mitigation, size: Volume },
    Narrowed { removed: ClassSet },
    Sifted { kept: ClassSet },
    DroppedBy(IpNet),
    Refitted(Vec<Selector>),
    Expired(Vec<Measure>),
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
pub(crate) struct Ending {
    pub(crate) at: Time,
    pub(crate) by: EndedBy,
    pub(crate) version: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum EndedBy {
    Quiet,
    Operator { by: String, comment: String, suppressed_until: Time },
    Plan(Unblocked),
    Replaced(RuleId),
    Expired,
    Unwatched,
    Unmeasured,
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
