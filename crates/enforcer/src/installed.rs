//! What the edge holds and has dropped, and the reports that tell the controllers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use floodwall_config::edge::Settings;
use floodwall_model::{Epoch, Filter, Instant, Mitigation, Time, Volume};
use floodwall_wire::edge::{Drops, EdgeReport, INSTALLATIONS};
use ipnet::IpNet;

use crate::meter::Meter;
use crate::wanted::Filters;

/// Counters that are posted from outside cover a second if a report came within this long of its end.
const POSTED_WITHIN: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(crate) struct Entry {
    pub(crate) filter: Arc<Filter>,
    pub(crate) installed_at: Time,
    pub(crate) meter: Meter,
}

/// The edge works, but lacks some filters.
#[derive(Debug, PartialEq)]
pub(crate) struct Shortfall {
    pub(crate) trouble: String,
    /// How many rules it has room for, if fewer would help.
    pub(crate) room_for: Option<u32>,
}

#[derive(Debug, Default)]
pub(crate) struct Installed {
    pub(crate) entries: BTreeMap<IpNet, Entry>,
    /// The latest versions of the rule set that the edge has held, and since when. It holds the last.
    versions: VecDeque<(u64, Time)>,
    /// How many of them were installed since the last report.
    unreported: usize,
    settings: Settings,
    pub(crate) posted_at: Option<Instant>,
    /// Why the edge cannot be set or read. While it cannot, its drops are unknown.
    pub(crate) failure: Option<String>,
    pub(crate) shortfall: Option<Shortfall>,
    is_shortfall_new: bool,
    /// The edge has answered since the enforcer started, so it may have been given filters.
    pub(crate) has_answered: bool,
    /// It has carried out an order that a majority of the controllers stand behind.
    pub(crate) has_taken_over: bool,
    /// Why an edge that this enforcer drove before may still hold filters.
    pub(crate) leftovers: Option<String>,
    /// The second whose drops are being gathered.
    second: Option<Epoch>,
}

impl Installed {
    pub(crate) fn new(settings: Settings) -> Self {
        Self { settings, ..Self::default() }
    }

    /// The version of the rule set that the edge holds.
    pub(crate) fn version(&self) -> Option<u64> {
        self.versions.back().map(|(version, _)| *version)
    }

    /// The edge now holds these filters, which differ from those before only on the `changed` targets.
    pub(crate) fn handle_installed(
        &mut self,
        filters: &Filters,
        changed: BTreeSet<IpNet>,
        version: Option<u64>,
        now: Time,
    ) {
        for target in changed {
            match (filters.get(&target), self.entries.get_mut(&target)) {
                (Some(filter), Some(entry)) if entry.filter.rule_id == filter.rule_id => {
                    entry.filter = filter.clone()
                }
                (Some(filter), _) => self.insert(filter.clone(), now),
                (None, _) => drop(self.entries.remove(&target)),
            }
        }
        if let Some(version) = version.filter(|version| self.version() != Some(*version)) {
            if self.versions.len() == INSTALLATIONS {
                self.versions.pop_front();
            }
            self.versions.push_back((version, now));
            self.unreported += 1;
        }
    }

    pub(crate) fn filters(&self) -> Filters {
        self.entries.iter().map(|(target, entry)| (*target, entry.filter.clone())).collect()
    }

    pub(crate) fn handle_shortfall(&mut self, shortfall: Option<Shortfall>) {
        self.is_shortfall_new |= shortfall != self.shortfall;
        self.shortfall = shortfall;
    }

    pub(crate) fn insert(&mut self, filter: Arc<Filter>, installed_at: Time) {
        self.entries.insert(filter.target, Entry { filter, installed_at, meter: Meter::default() });
    }

    /// Returns whether the edge has a filter on the target.
    pub(crate) fn handle_drops(&mut self, target: IpNet, dropped: Volume, now: Instant) -> bool {
        self.entries.get_mut(&target).map(|entry| entry.meter.add(dropped, now)).is_some()
    }

    pub(crate) fn has_news(&self) -> bool {
        self.unreported > 0 || self.is_shortfall_new
    }

    /// Has the next report list every installation that is remembered, for a controller that missed some.
    pub(crate) fn repeat_installations(&mut self) {
        self.unreported = self.versions.len();
    }

    /// The installations not yet reported, and the drops of a second that has ended. A second that passed
    /// while this node was paused gets no report, so the controllers do not take it for quiet.
    pub(crate) fn report(&mut self, now: Time, instant: Instant) -> EdgeReport {
        let reported = self.versions.len().saturating_sub(std::mem::take(&mut self.unreported).max(1));
        let installed = self.versions.range(reported..).copied().collect();
        let lacks_posts = self.posted_at.is_none_or(|at| instant - at > POSTED_WITHIN);
        let ended = self.second.replace(now.epoch()).filter(|second| *second != now.epoch());
        let drops = ended.filter(|_| self.failure.is_none()).map(|epoch| {
            let is_hidden = |filter: &Filter| {
                self.settings.hides_drops()
                    || (filter.step() == Mitigation::Divert && self.settings.hides_diverted())
            };
            let filters = self.entries.values().map(|entry| &*entry.filter);
            let uncounted =
                filters.filter(|filter| lacks_posts && is_hidden(filter)).map(|it| it.target).collect();
            let filters = self.entries.iter_mut().filter_map(|(target, entry)| entry.meter.take(*target));
            Drops { epoch, filters: filters.collect(), uncounted }
        });
        self.is_shortfall_new = false;
        let room_for = self.shortfall.as_ref().and_then(|shortfall| shortfall.room_for);
        EdgeReport {
            installed,
            drops,
            room_for,
            abilities: self.settings.abilities(),
            ..EdgeReport::default()
        }
    }
}
