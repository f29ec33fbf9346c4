use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use floodwall_model::{ClassSet, Epoch, Filter, LinkId, RuleId, Time, Unit, Volume};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::v080::rules::journal::Journal;
use crate::v080::rules::{Change, Description, EndedBy, Ending, EventKind, Origin, Rule, Unblocked};
const MOST: [usize; 3] = [120_000, 100_000, 50_000];
const MOST_REMEMBERED: usize = 50_000;
const REMEMBERED_SECONDS: Epoch = 31 * 86_400;
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Concern {
    Link(LinkId),
    Unusual(String),
    NearLimit(IpNet),
}

impl Concern {
    fn rank(&self) -> usize {
        match self {
            Self::Link(_) => 0,
            Self::Unusual(_) => 1,
            Self::NearLimit(_) => 2,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Warning {
    pub(crate) concern: Concern,
    pub(crate) name: String,
    pub(crate) since: Time,
    pub(crate) at: Time,
    pub(crate) traffic: Volume,
    pub(crate) unit: Unit,
    pub(crate) measured: u64,
    pub(crate) reference: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum WarningNews {
    Found(Box<Finding>),
    Ended(RuleId, EndedBy),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Finding {
    pub(crate) warning: Warning,
    pub(crate) target: IpNet,
    pub(crate) customer: String,
    pub(crate) description: Option<Description>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Warnings {
    alerts: BTreeMap<RuleId, Arc<Rule>>,
    ids: BTreeMap<Concern, RuleId>,
    were_unusual: VecDeque<(String, Range<Epoch>)>,
}

impl Warnings {
    pub(crate) fn room_for(&self, concern: &Concern) -> usize {
        MOST[concern.rank()].saturating_sub(self.alerts.len())
    }

    pub(crate) fn apply(&mut self, all: &[WarningNews], at: Time, raised: &mut u64, journal: &mut Journal) {
        for news in all {
            let event = match news {
                WarningNews::Found(finding) => self.find(finding, at, raised),
                WarningNews::Ended(id, by) => self.end(id, by, at),
            };
            event.into_iter().for_each(|(kind, alert)| journal.record(kind, at, &alert));
        }
    }

    fn find(&mut self, finding: &Finding, at: Time, raised: &mut u64) -> Option<(EventKind, Arc<Rule>)> {
        let Finding { warning, target, customer, description } = finding.clone();
        let is_new = !self.ids.contains_key(&warning.concern);
        if is_new && self.room_for(&warning.concern) > 0 {
            *raised += 1;
            let filter =
                Filter { classes: ClassSet::NONE, ..Filter::dropping(format!("a{raised}").into(), target) };
            let alert = Rule::new(filter, customer, Origin::Alert(Unblocked::Warning), at);
            self.ids.insert(warning.concern.clone(), alert.id().clone());
            self.alerts.insert(alert.id().clone(), alert.into());
        }
        let shared = self.alerts.get_mut(self.ids.get(&warning.concern)?)?;
        let alert = Arc::make_mut(shared);
        let is_first_description = alert.description.is_none() && description.is_some();
        alert.peak = alert.peak.larger(warning.traffic);
        alert.description = description.map(Arc::new).or(alert.description.take());
        let since = alert.warning.as_ref().map_or(warning.since, |it| it.since);
        alert.warning = Some(Warning { since, ..warning }.into());
        let kind = if is_new { EventKind::Start } else { EventKind::Change };
        (is_new || is_first_description).then(|| (kind, shared.clone()))
    }

    fn end(&mut self, id: &str, by: &EndedBy, at: Time) -> Option<(EventKind, Arc<Rule>)> {
        let mut alert = Arc::unwrap_or_clone(self.alerts.remove(id)?);
        self.ids.remove(&alert.warning.as_ref()?.concern);
        self.were_unusual.extend(unusual_seconds(&alert, at.epoch()).map(|(name, it)| (name.into(), it)));
        let is_old = |it: &Range<Epoch>| it.end < at.epoch() - REMEMBERED_SECONDS;
        let excess = self.were_unusual.partition_point(|(_, it)| is_old(it));
        self.were_unusual.drain(..excess.max(self.were_unusual.len().saturating_sub(MOST_REMEMBERED)));
        alert.note(at, Change::Ended(by.clone()));
        alert.ending = Some(Ending { at, by: by.clone(), version: 0 });
        Some((EventKind::End, alert.into()))
    }
}

fn unusual_seconds(alert: &Rule, end: Epoch) -> Option<(&str, Range<Epoch>)> {
    let Warning { concern: Concern::Unusual(name), since, .. } = alert.warning.as_deref()? else {
        return None;
    };
    Some((name, since.epoch()..end))
}
