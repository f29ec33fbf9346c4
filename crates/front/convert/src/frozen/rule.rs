//! A rule or an alert, with its evidence and its story.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::*;

const TIMELINE_STEPS: usize = 32;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Rule {
    pub(crate) filter: Filter,
    pub(crate) customer: String,
    pub(crate) origin: Origin,
    pub(crate) evidence: Option<Crossing>,
    pub(crate) crossed: Vec<ClassLimit>,
    pub(crate) detail: Detail,
    pub(crate) detected_at: Time,
    pub(crate) acknowledged_at: Time,
    pub(crate) installed_at: Option<Time>,
    pub(crate) hold_seconds: Option<u32>,
    pub(crate) first_version: u64,
    pub(crate) version: u64,
    pub(crate) peak: Volume,
    pub(crate) lifting: Lifting,
    pub(crate) timeline: Vec<Step>,
    pub(crate) ending: Option<Ending>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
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
            origin,
            evidence: None,
            crossed: Vec::new(),
            detail: Detail::default(),
            detected_at: at,
            acknowledged_at: at,
            installed_at: None,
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
        rule.crossed.push(evidence.limit);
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

    pub(crate) fn is_automatic(&self) -> bool {
        matches!(self.origin, Origin::Automatic | Origin::Cover)
    }

    pub(crate) fn is_lifted(&self) -> bool {
        self.lifting.is_lifted
    }

    pub(crate) fn matched(&self) -> ClassSet {
        if self.is_lifted() { ClassSet::NONE } else { self.filter.classes }
    }

    pub(crate) fn measured(&self) -> Volume {
        self.evidence
            .iter()
            .flat_map(|crossing| &crossing.traffic)
            .fold(Volume::ZERO, |sum, (_, volume)| sum.zip(*volume, u64::saturating_add))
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
            self.timeline.remove(1);
        }
        self.timeline.push(Step { at, change });
    }

    pub(crate) fn redate(&mut self, committed_at: Time) {
        self.acknowledged_at = committed_at;
        for step in self.timeline.iter_mut().filter(|step| step.change != Change::Detected) {
            step.at = step.at.max(committed_at);
        }
    }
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

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Origin {
    Automatic,
    Cover,
    Operator { by: String, comment: String, action: Option<Action> },
    Alert(Unblocked),
}

impl Origin {
    pub(crate) fn action(&self) -> Option<Action> {
        if let Self::Operator { action, .. } = self { *action } else { None }
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Unblocked {
    AlertOnly,
    Paused,
    Suppressed { until: Time },
    Forbidden(Forbidden),
    Budget,
    BuiltInLimit,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Step {
    pub(crate) at: Time,
    pub(crate) change: Change,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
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
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Ending {
    pub(crate) at: Time,
    pub(crate) by: EndedBy,
    pub(crate) version: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum EndedBy {
    Quiet,
    Operator { by: String, comment: String, suppressed_until: Time },
    Plan(Unblocked),
    Replaced(RuleId),
}
