//! What the edge holds and has dropped, and the reports that tell the controllers.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwall_model::{Epoch, Filter, Instant, Time, Volume};
use floodwall_wire::edge::{Dropped, Drops, EdgeReport};
use ipnet::IpNet;
use itertools::{EitherOrBoth, Itertools};

use crate::meter::Meter;
use crate::wanted::Filters;

#[derive(Debug)]
pub(crate) struct Entry {
    pub(crate) filter: Arc<Filter>,
    pub(crate) installed_at: Time,
    pub(crate) meter: Meter,
}

#[derive(Debug, Default)]
pub(crate) struct Installed {
    pub(crate) entries: BTreeMap<IpNet, Entry>,
    /// The version of the rule set that the edge holds, and since when.
    pub(crate) version: Option<(u64, Time)>,
    /// The versions installed since the last report.
    unreported: Vec<(u64, Time)>,
    /// Why the edge cannot be set or read. While it cannot, its drops are unknown.
    pub(crate) failure: Option<String>,
    /// The second whose drops are being gathered.
    second: Option<Epoch>,
}

impl Installed {
    /// The edge now holds exactly these filters.
    pub(crate) fn handle_installed(&mut self, filters: &Filters, version: Option<u64>, now: Time) {
        let (mut gone, mut new) = (Vec::new(), Vec::new());
        for pair in self.entries.iter_mut().merge_join_by(filters, |old, new| old.0.cmp(new.0)) {
            match pair {
                EitherOrBoth::Both((_, entry), (_, filter)) if Arc::ptr_eq(&entry.filter, filter) => {}
                EitherOrBoth::Both((_, entry), (_, filter)) if entry.filter.rule_id == filter.rule_id => {
                    entry.filter = filter.clone();
                }
                EitherOrBoth::Both(_, (_, filter)) | EitherOrBoth::Right((_, filter)) => new.push(filter),
                EitherOrBoth::Left((target, _)) => gone.push(*target),
            }
        }
        for target in gone {
            self.entries.remove(&target);
        }
        new.into_iter().for_each(|filter| self.insert(filter.clone(), now));
        if let Some(version) = version.filter(|version| self.version.is_none_or(|(held, _)| held != *version))
        {
            self.version = Some((version, now));
            self.unreported.push((version, now));
        }
    }

    pub(crate) fn insert(&mut self, filter: Arc<Filter>, installed_at: Time) {
        self.entries.insert(filter.target, Entry { filter, installed_at, meter: Meter::default() });
    }

    /// Returns whether the edge has a filter on the target.
    pub(crate) fn handle_drops(&mut self, target: IpNet, dropped: Volume, now: Instant) -> bool {
        self.entries.get_mut(&target).map(|entry| entry.meter.add(dropped, now)).is_some()
    }

    pub(crate) fn has_news(&self) -> bool {
        !self.unreported.is_empty()
    }

    /// The installations not yet reported, and the drops of a second that has ended. A second that passed
    /// while this node was paused gets no report, so the controllers do not take it for quiet.
    pub(crate) fn report(&mut self, now: Time) -> EdgeReport {
        let mut installed = std::mem::take(&mut self.unreported);
        if installed.is_empty() {
            installed.extend(self.version);
        }
        let ended = self.second.replace(now.epoch()).filter(|second| *second != now.epoch());
        let drops = ended.filter(|_| self.failure.is_none()).map(|epoch| {
            let filters = self.entries.iter_mut().filter_map(|(target, entry)| {
                entry.meter.take().map(|(rate, added)| Dropped { target: *target, rate, added })
            });
            Drops { epoch, filters: filters.collect() }
        });
        EdgeReport { installed, drops, ..EdgeReport::default() }
    }
}
