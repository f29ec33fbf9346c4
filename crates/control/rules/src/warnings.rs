//! The alerts for trouble that is under every limit.
//!
//! The leader finds them in the counts. None is a flood that was proved, so none has evidence, an attack's record or an
//! incident, and none passes through the code that makes rules.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use floodwall_model::{ClassSet, Epoch, Filter, LinkId, RuleId, Time, Unit, Volume};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::journal::Journal;
use crate::{Change, Description, EndedBy, Ending, EventKind, Origin, Rule, Unblocked};

/// By rank, a warning is raised only while fewer stand than this. So no number of milder ones keeps a graver one out.
const MOST: [usize; 3] = [120_000, 100_000, 50_000];
/// Ended ones are remembered for a month, up to so many.
const MOST_REMEMBERED: usize = 50_000;
const REMEMBERED_SECONDS: Epoch = 31 * 86_400;

/// What a warning is about. Each has at most one at a time.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Concern {
    /// It is nearly full.
    Link(LinkId),
    /// This customer has far more than its baseline.
    Unusual(String),
    /// This row keeps coming near a limit.
    NearLimit(IpNet),
}

impl Concern {
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Link(_) => "link",
            Self::Unusual(_) => "unusual",
            Self::NearLimit(_) => "near_limit",
        }
    }

    /// The gravest kind's is 0.
    fn rank(&self) -> usize {
        match self {
            Self::Link(_) => 0,
            Self::Unusual(_) => 1,
            Self::NearLimit(_) => 2,
        }
    }
}

/// The latest word on a concern.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warning {
    pub concern: Concern,
    /// A link's label, a customer's name, or a limit's.
    pub name: String,
    /// When the first traffic that was found for its alert passed.
    pub since: Time,
    /// The same for the latest, and a second of that.
    pub at: Time,
    pub traffic: Volume,
    pub unit: Unit,
    /// The rate that was judged, and the speed, the baseline or the limit that it was judged against.
    pub measured: u64,
    pub reference: u64,
}

impl Warning {
    /// Sorts the gravest kind first, and within a kind the warning that is furthest over its reference.
    pub fn place(&self) -> impl Ord + use<> {
        let load = (u128::from(self.measured) << 32) / u128::from(self.reference.max(1));
        (self.concern.rank(), Reverse(load))
    }

    /// One line, with the operator's own names in it.
    pub fn words(&self) -> String {
        let [measured, reference] = [self.measured, self.reference]
            .map(|it| floodwall_model::rate::scaled(it as f64, self.unit.name()));
        let (name, percent) = (&self.name, 100.0 * self.measured as f64 / self.reference as f64);
        match self.concern {
            Concern::Unusual(_) => {
                format!("{name} got {measured} over a minute, and its baseline is {reference}")
            }
            Concern::NearLimit(row) => {
                format!("{row} peaked at {measured}, which is {percent:.0}% of its {name} of {reference}")
            }
            Concern::Link(_) => {
                format!("{name} takes in {measured}, which is {percent:.0}% of its {reference}")
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WarningNews {
    /// Raises an alert, or renews its figures.
    Found(Box<Finding>),
    Ended(RuleId, EndedBy),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub warning: Warning,
    /// For a link, its router's address and no name. For a customer, one of its rows.
    pub target: IpNet,
    pub customer: String,
    pub description: Option<Description>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warnings {
    alerts: BTreeMap<RuleId, Arc<Rule>>,
    ids: BTreeMap<Concern, RuleId>,
    /// When customers have had alerts for unusual traffic that have ended, the latest last. The history is too short for that.
    were_unusual: VecDeque<(String, Range<Epoch>)>,
}

impl Warnings {
    pub fn all(&self) -> impl ExactSizeIterator<Item = &Arc<Rule>> {
        self.alerts.values()
    }

    pub fn get(&self, id: &str) -> Option<&Arc<Rule>> {
        self.alerts.get(id)
    }

    pub fn of(&self, concern: &Concern) -> Option<&Arc<Rule>> {
        self.alerts.get(self.ids.get(concern)?)
    }

    /// How many more of a concern's kind can be raised.
    pub fn room_for(&self, concern: &Concern) -> usize {
        MOST[concern.rank()].saturating_sub(self.alerts.len())
    }

    /// Whose traffic was unusual in any of some seconds, and when.
    pub fn unusual_in(&self, seconds: Range<Epoch>) -> impl Iterator<Item = (&str, Range<Epoch>)> {
        let ended = self.were_unusual.iter().map(|(name, it)| (&**name, it.clone()));
        let all = ended.chain(self.all().filter_map(|it| unusual_seconds(it, Epoch::MAX)));
        all.filter(move |(_, it)| it.start < seconds.end && seconds.start < it.end)
    }

    /// `raised` is the number in the id of the latest alert of any kind.
    pub(crate) fn apply(&mut self, all: &[WarningNews], at: Time, raised: &mut u64, journal: &mut Journal) {
        for news in all {
            let event = match news {
                WarningNews::Found(finding) => self.find(finding, at, raised),
                WarningNews::Ended(id, by) => self.end(id, by, at),
            };
            event.into_iter().for_each(|(kind, alert)| journal.record(kind, at, &alert));
        }
    }

    /// New figures make no event, but a first description does.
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
        alert.filter.target = target;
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

/// For an alert on unusual traffic, its customer and its seconds.
fn unusual_seconds(alert: &Rule, end: Epoch) -> Option<(&str, Range<Epoch>)> {
    let Warning { concern: Concern::Unusual(name), since, .. } = alert.warning.as_deref()? else {
        return None;
    };
    Some((name, since.epoch()..end))
}
