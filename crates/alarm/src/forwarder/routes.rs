//! What a plan means for the alarm lane: each address's shard, and the weight of a record to it.

use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Place, Plan, Ranges, ShardId};
use indexmap::IndexMap;
use ipnet::IpNet;

use super::signs::Weights;
use crate::scale::UnitLoads;

#[derive(Clone, Copy)]
pub(super) struct Route {
    home: ShardId,
    /// A place in [`Routes::cut`], if the row is cut into pieces.
    cut: u16,
    /// A place in [`Routes::weights`].
    weights: u32,
}

/// The route of an address that no row owns.
const NOWHERE: Route = Route { home: ShardId::MAX, cut: u16::MAX, weights: u32::MAX };

impl Route {
    #[inline]
    pub(super) fn exists(&self) -> bool {
        self.weights != NOWHERE.weights
    }
}

pub(super) struct Routes {
    pub(super) plan: Arc<Plan>,
    pub(super) all: Ranges<Route>,
    /// Rows with the same limits and length share theirs, so that these stay in the processor's cache.
    weights: Vec<Weights>,
    cut: Vec<Place>,
    /// The highest chances of all, which spares many records the look-up of their route.
    pub(super) highest_chance: UnitLoads,
}

impl Routes {
    pub(super) fn new(plan: Arc<Plan>) -> Self {
        let mut weights = IndexMap::<_, _, foldhash::fast::FixedState>::default();
        let mut cut = Vec::new();
        let rows = plan.customers.rows().iter().map(|row| {
            let entry = weights.entry((&row.limits, row.prefix.netmask()));
            let place = plan.place(row);
            let number = if place.is_cut() { cut.len() as u16 } else { NOWHERE.cut };
            let route = Route { home: place.home, cut: number, weights: entry.index() as u32 };
            cut.extend(Some(place).filter(Place::is_cut));
            entry.or_insert_with(|| Weights::of(row));
            route
        });
        let rows: Vec<Route> = rows.collect();
        let all = plan.customers.owners().map(|row| rows.get(row as usize).copied().unwrap_or(NOWHERE));
        let weights: Vec<Weights> = weights.into_values().collect();
        let highest_chance =
            weights.iter().map(|it| it.highest_chance).fold(UnitLoads::default(), UnitLoads::max);
        Self { all, weights, cut, highest_chance, plan }
    }

    #[inline]
    pub(super) fn get(&self, host: IpAddr) -> Option<Route> {
        Some(self.all.get(host)).filter(Route::exists)
    }

    /// The shard that judges the prefix of this length around a host.
    #[inline]
    pub(super) fn shard(&self, route: Route, host: IpAddr, length: u8) -> ShardId {
        let place = self.cut.get(usize::from(route.cut)).filter(|place| length >= place.piece_len());
        place.map_or(route.home, |place| place.shard_at(host))
    }

    /// Whether a prefix holds several pieces of some row.
    pub(super) fn spans_pieces(&self, prefix: IpNet) -> bool {
        let overlaps = |row: IpNet| row.contains(&prefix) || prefix.contains(&row);
        self.cut.iter().any(|place| prefix.prefix_len() < place.piece_len() && overlaps(place.row()))
    }

    #[inline]
    pub(super) fn weights(&self, route: Route) -> Option<&Weights> {
        self.weights.get(route.weights as usize)
    }
}
