//! Answering a larger flood with a stronger measure: filter, then divert, then blackhole.

use serde::{Deserialize, Serialize};

use crate::v060::model::{Action, Fingerprint, Limit, Volume};

/// What a rule does about its flood.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Mitigation {
    /// The edges drop, or limit, the traffic that the rule matches.
    #[default]
    Filter,
    /// All traffic to the target is dropped, so the target is off the air.
    Blackhole,
    /// The target's traffic goes through a scrubbing centre.
    Divert,
}

impl Mitigation {
    /// From the mildest to the strongest.
    pub(crate) const STEPS: [Self; 3] = [Self::Filter, Self::Divert, Self::Blackhole];

    /// Its place in [`Self::STEPS`].
    pub(crate) const fn strength(self) -> usize {
        [0, 2, 1][self as usize]
    }
}

/// The floods for which a customer accepts one step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Threshold {
    #[default]
    Never,
    /// Every rule takes the step from its start.
    Always,
    /// Floods that exceed this size in either unit.
    Above(Limit),
}

impl Threshold {
    /// The size that a flood must exceed, if there is one.
    pub(crate) fn size(self) -> Option<Limit> {
        if let Self::Above(size) = self { Some(size) } else { None }
    }

    /// Whether some flood passes this threshold and not `other`.
    pub(crate) fn is_lower_than(self, other: Self) -> bool {
        let size = |threshold| match threshold {
            Self::Never => Limit::NONE,
            Self::Always => Limit { pps: 0, bps: 0 },
            Self::Above(size) => size,
        };
        size(self).pps < size(other).pps || size(self).bps < size(other).bps
    }

    fn is_passed_by(self, second: Volume) -> bool {
        self == Self::Always || self.size().is_some_and(|size| size.load(second) > 1.0)
    }
}

/// The steps beyond a filter that a row of the customer file accepts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Escalation {
    pub(crate) divert: Threshold,
    pub(crate) blackhole: Threshold,
}

impl Escalation {
    pub(crate) const NONE: Self = Self { divert: Threshold::Never, blackhole: Threshold::Never };

    pub(crate) fn threshold(self, step: Mitigation) -> Threshold {
        [Threshold::Always, self.divert, self.blackhole][step.strength()]
    }

    /// Less a blackhole for every rule, where rules only limit the rate. It would leave that limit no use.
    pub(crate) fn for_action(self, action: Action) -> Self {
        let is_void = self.blackhole == Threshold::Always && action != Action::Drop;
        if is_void { Self { blackhole: Threshold::Never, ..self } } else { self }
    }

    /// A filter cannot save a service from a flood that imitates it. So that is diverted at any size, if any flood is.
    pub(crate) fn for_flood(self, fingerprint: Option<&Fingerprint>) -> Self {
        let is_due = self.divert != Threshold::Never && fingerprint.is_some_and(|it| !it.is_separable);
        if is_due { Self { divert: Threshold::Always, ..self } } else { self }
    }

    /// Less the steps that no edge can carry out.
    pub(crate) fn within(self, abilities: Abilities) -> Self {
        let keep = |is_able, threshold| if is_able { threshold } else { Threshold::Never };
        Self {
            divert: keep(abilities.divert, self.divert),
            blackhole: keep(abilities.blackhole, self.blackhole),
        }
    }

    /// The strongest step that a flood of this much a second calls for.
    pub(crate) fn step_for(self, second: Volume) -> Mitigation {
        let passed = |step: &Mitigation| self.threshold(*step).is_passed_by(second);
        Mitigation::STEPS.into_iter().rfind(passed).unwrap_or_default()
    }
}

/// The steps beyond a filter that an edge, or some edge of a cluster, can carry out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Abilities {
    pub(crate) divert: bool,
    pub(crate) blackhole: bool,
    pub(crate) kinds: EdgeKinds,
}

/// Whether there are real ones among some edges, and simulated ones, which only pretend to drop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EdgeKinds {
    pub(crate) real: bool,
    pub(crate) simulated: bool,
}

impl EdgeKinds {
    pub(crate) const UNKNOWN: Self = Self { real: false, simulated: false };

    pub(crate) fn union(self, other: Self) -> Self {
        Self { real: self.real || other.real, simulated: self.simulated || other.simulated }
    }
}

impl Abilities {
    pub(crate) const ALL: Self = Self { divert: true, blackhole: true, kinds: EdgeKinds::UNKNOWN };

    pub(crate) fn has(self, step: Mitigation) -> bool {
        [true, self.divert, self.blackhole][step.strength()]
    }
}

/// Until the edges have said otherwise, no step is held back from them.
impl Default for Abilities {
    fn default() -> Self {
        Self::ALL
    }
}
