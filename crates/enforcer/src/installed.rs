//! What the edge holds and has dropped, and the reports that tell the controllers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use floodwall_config::edge::Settings;
use floodwall_model::{Epoch, Filter, Instant, Mitigation, Time, Volume};
use floodwall_wire::edge::{Counting, Drops, EdgeReport, INSTALLATIONS};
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
    /// The filters that the edge does not hold whole, but of which some routes may be in force.
    hindered: BTreeMap<IpNet, Entry>,
    /// The latest versions of the rule set that the edge has held, and since when. It holds the last.
    versions: VecDeque<(u64, Time)>,
    /// How many of them were installed since the last report.
    unreported: usize,
    settings: Settings,
    /// When the routers' counters were last posted, and the scrubbing centre's.
    pub(crate) posted_at: Option<Instant>,
    pub(crate) scrubber_posted_at: Option<Instant>,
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

    /// The edge has been given these filters too, and something keeps each from its full effect.
    pub(crate) fn handle_hindered(&mut self, filters: Vec<Arc<Filter>>, now: Time) {
        let mut before = std::mem::take(&mut self.hindered);
        for filter in filters {
            let (installed_at, meter) = before
                .remove(&filter.target)
                .map_or((now, Meter::default()), |it| (it.installed_at, it.meter));
            self.hindered.insert(filter.target, Entry { filter, installed_at, meter });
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
    pub(crate) fn handle_drops(
        &mut self,
        target: IpNet,
        dropped: Volume,
        now: Time,
        instant: Instant,
    ) -> bool {
        let Some(entry) = self.entries.get_mut(&target).or(self.hindered.get_mut(&target)) else {
            return false;
        };
        entry.meter.add(dropped, Instant(instant.0 - now.ms_since(entry.installed_at) * 1000), instant);
        true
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
        let is_old = |posted_at: Option<Instant>| posted_at.is_none_or(|at| instant - at > POSTED_WITHIN);
        let hides_drops = self.settings.hides_drops() && is_old(self.posted_at);
        let hides_diverted = self.settings.hides_diverted() && is_old(self.scrubber_posted_at);
        let ended = self.second.replace(now.epoch()).filter(|second| *second != now.epoch());
        let drops = ended.filter(|_| self.failure.is_none()).map(|epoch| {
            let mut drops = Drops { epoch, filters: Vec::new(), uncounted: Vec::new() };
            for (target, entry) in self.entries.iter_mut().chain(&mut self.hindered) {
                drops.filters.extend(entry.meter.take(*target, instant));
                if hides_drops || (hides_diverted && entry.filter.step() == Mitigation::Divert) {
                    drops.uncounted.push(*target);
                }
            }
            drops.filters.sort_by_key(|dropped| dropped.target);
            drops.uncounted.sort();
            drops
        });
        self.is_shortfall_new = false;
        let room_for = self.shortfall.as_ref().and_then(|shortfall| shortfall.room_for);
        EdgeReport {
            installed,
            drops,
            counting: counting(&self.settings),
            room_for,
            abilities: self.settings.abilities(),
            ..EdgeReport::default()
        }
    }
}

fn counting(settings: &Settings) -> Counting {
    match settings {
        Settings::Simulated { .. } | Settings::Nftables {} => Counting::Device,
        Settings::Bgp(bgp) if bgp.exports_discarded => Counting::Exported,
        Settings::Bgp(bgp) if bgp.flowspec.is_none() => Counting::Partial,
        Settings::Bgp(_) => Counting::Routers,
    }
}
