//! Brings a changed list of trusted sources to a paced edge's destinations in turn.
//!
//! It changes routes at every destination and no filter, so the queue of filters cannot hold it back. A destination keeps its routes
//! until the routers have time for it, or one of its filters changes.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{outermost, touching};
use ipnet::IpNet;
use itertools::{EitherOrBoth, Itertools};

use super::nlri::FLOWSPEC;
use super::routes::Routes;
use crate::edge::Terms;
use crate::wanted::Filters;

#[derive(Default)]
pub(super) struct Trust {
    /// Those of the last round.
    trusted: Vec<IpNet>,
    filters: Filters,
    /// The routes that were wanted under an earlier list, by the destinations that keep them.
    kept: BTreeMap<IpNet, Routes>,
}

fn by_destination(routes: &Routes) -> BTreeMap<IpNet, Routes> {
    let mut all = BTreeMap::<IpNet, Routes>::new();
    for (key, route) in routes.iter().filter(|(key, _)| key.safi == FLOWSPEC) {
        all.entry(route.destination).or_default().insert(key.clone(), route.clone());
    }
    all
}

impl Trust {
    /// Call it before a round, with the routes of the last.
    pub(super) fn begin_round(&mut self, before: &Routes, filters: &Filters, terms: Terms<'_>) {
        if self.trusted != terms.trusted {
            (self.trusted, self.kept) = (terms.trusted.into(), by_destination(before));
        }
        let earlier = std::mem::replace(&mut self.filters, filters.clone());
        if !self.kept.is_empty() {
            let both = earlier.iter().merge_join_by(filters, |old, new| old.0.cmp(new.0));
            let changed = both.filter(|it| !matches!(it, EitherOrBoth::Both(old, new) if old == new));
            let changed = outermost(changed.map(|it| *it.into_left().0));
            self.kept.retain(|destination, _| touching(&changed, *destination).is_empty());
        }
    }

    /// Lets destinations change until that takes so many `updates`, and gives the others their earlier routes. The budget comes first.
    pub(super) fn hold_back(&mut self, wanted: &mut Routes, mut updates: usize, terms: Terms<'_>) {
        if self.kept.is_empty() {
            return;
        }
        let new = by_destination(wanted);
        self.kept.retain(|destination, old| {
            let Some(new) = new.get(destination) else { return false };
            let changed =
                BTreeSet::from_iter(old.keys().chain(new.keys()).filter(|it| old.get(it) != new.get(it)));
            let waits = updates == 0 && !changed.is_empty();
            updates = updates.saturating_sub(changed.len());
            waits
        });
        let routes = new.iter().map(|(destination, new)| self.kept.get(destination).unwrap_or(new).len());
        if routes.sum::<usize>() > terms.budget.all {
            self.kept.clear();
        }
        wanted.retain(|key, route| key.safi != FLOWSPEC || !self.kept.contains_key(&route.destination));
        wanted.extend(self.kept.values().flatten().map(|(key, route)| (key.clone(), route.clone())));
    }
}
