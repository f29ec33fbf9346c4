//! What a summary of many attacks needs of each. It is kept in the head, so that no story has to be unpacked.

use std::collections::BTreeMap;

use floodwall_model::{Class, ClassSet, RuleId, Time, Volume};
use floodwall_rules::{Attack, LaterFlood, Rule};
use serde::{Deserialize, Serialize};

use crate::totals::Totals;

/// A vector is one of an attack's own if it has this part of the packets or the bytes of the largest.
const MAIN_SHARE: f64 = 0.1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gist {
    pub incident: Option<RuleId>,
    pub is_alert: bool,
    /// Its target sent the flood.
    pub is_outbound: bool,
    /// Its own rule has answered it, or for an alert a wider one.
    pub is_answered: bool,
    /// A flood began its rule or alert.
    pub was_proved: bool,
    /// When every edge had its rule.
    pub installed_at: Option<Time>,
    /// No edge that it has had was real.
    pub is_simulated: bool,
    /// The classes that are taken for its flood's, and the main ones among them.
    pub flooded: ClassSet,
    pub vectors: ClassSet,
    #[serde(default)]
    pub later_flood: Option<LaterFlood>,
}

impl Gist {
    pub(crate) fn of(attack: &Attack, rule: &Rule) -> Self {
        let flooded = rule.evidence.as_ref().map(|proof| (rule.filter.classes | proof.classes).as_matched());
        Self {
            incident: attack.incident.clone().or_else(|| attack.joined.clone()),
            is_alert: attack.is_alert,
            is_outbound: rule.is_outbound(),
            is_answered: !attack.answers.is_empty(),
            was_proved: rule.evidence.is_some(),
            installed_at: rule.installed_at,
            is_simulated: rule.edge_kinds.simulated && !rule.edge_kinds.real,
            flooded: flooded.unwrap_or(ClassSet::ALL),
            vectors: ClassSet::NONE,
            later_flood: attack.later_flood,
        }
    }

    /// When every edge had matches for its flood.
    pub fn blocked_at(&self) -> Option<Time> {
        self.later_flood.map_or(self.installed_at, |it| it.installed_at)
    }

    pub(crate) fn merge(&mut self, older: Self) {
        self.incident = self.incident.take().or(older.incident);
        self.installed_at = self.installed_at.or(older.installed_at);
        self.later_flood = self.later_flood.max(older.later_flood);
        self.is_answered |= older.is_answered;
        self.flooded = self.flooded | older.flooded;
        self.vectors = self.vectors | older.vectors;
    }

    /// Takes each class's busiest second. Those lack what only a counter for several classes shows, which may be the most.
    pub fn set_vectors(&mut self, peaks: &BTreeMap<Class, Volume>, totals: &Totals) {
        let together = totals.counted_together & self.flooded;
        let own = || peaks.iter().filter(|(class, _)| self.flooded.contains(**class));
        let largest = own().fold(Volume::ZERO, |most, (_, peak)| most.larger(*peak));
        let unnamed =
            if together.is_empty() { Volume::ZERO } else { totals.peak.less(peaks.values().copied().sum()) };
        let is_main = |peak: Volume, beside: Volume| !peak.within(largest.larger(beside).times(MAIN_SHARE));
        let beside = |class| if together.contains(class) { Volume::ZERO } else { unnamed };
        self.vectors =
            own().filter(|(class, peak)| is_main(**peak, beside(**class))).map(|(class, _)| *class).collect();
        if let [protocol] = Vec::from_iter(together.protocols())[..]
            && (self.vectors & together).is_empty()
            && is_main(unnamed, Volume::ZERO)
        {
            self.vectors = self.vectors | protocol.plain().into();
        }
    }
}
