//! What a plan means for the alarm lane: each address's shard, and the chance that a record to it gives a sign.

use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{
    EVERYWHERE, Entry, Epoch, Paged, Place, Plan, Plans, Ranges, Row, ShardId, customer_mark, regions,
    touching,
};
use foldhash::fast::FixedState;
use indexmap::IndexSet;
use ipnet::IpNet;
use itertools::Itertools;

use super::signs::{Chances, TotalWeighing, Weighing};
use crate::{HORIZON, SECOND, division};

/// Kinds that no row has any longer are forgotten once there are this many more than twice as many as there were.
const SPARE_KINDS: usize = 10_000;

/// All that most records need of their row.
#[derive(Clone, Copy, PartialEq)]
#[repr(align(16))]
pub(super) struct Route {
    pub(super) chances: Chances,
    /// A place in [`Routes::kinds`], above two bits for the replica that answers for the row while rows are divided.
    numbers: u32,
}

impl Route {
    /// See [`division::place_of`]. `None` if no row owns the route's addresses.
    #[inline]
    pub(super) fn replica(self) -> Option<usize> {
        (self.numbers != NOWHERE.numbers).then_some(self.numbers as usize % 4)
    }
}

/// What many rows have in common, and so stays in the processor's cache.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Kind {
    pub(super) weighing: Weighing,
    pub(super) row_length: u8,
    pub(super) home: ShardId,
    /// A place in [`Routes::cut`], if the row is cut into pieces.
    cut: Option<u32>,
    pub(super) customer: Option<Customer>,
    /// Its addresses have been another shard's within the horizon. No earlier plan matters to any others.
    pub(super) has_moved: bool,
}

/// A customer that has a total.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Customer {
    pub(super) mark: u32,
    pub(super) home: ShardId,
    pub(super) weighing: TotalWeighing,
}

impl Customer {
    fn of(row: &Row, plan: &Plan) -> Option<Self> {
        let weighing = TotalWeighing::new(row.limits.total()?);
        Some(Self { mark: customer_mark(&row.customer), home: plan.home_of(&row.customer), weighing })
    }
}

impl Kind {
    #[inline]
    pub(super) fn is_whole(&self) -> bool {
        self.cut.is_none()
    }
}

/// A copy shares all its memory.
#[derive(Clone)]
pub(super) struct Routes {
    pub(super) plan: Arc<Plan>,
    /// Signs go by the limits of this plan where those are lower, so that a target which is over them is watched by the
    /// time that they hold.
    coming: Arc<Plan>,
    pub(super) all: Ranges<Route>,
    kinds: Arc<IndexSet<Kind, FixedState>>,
    cut: Arc<IndexSet<Place, FixedState>>,
    most_kinds: usize,
    /// The prefixes that have changed shards, each with the last second in which they did.
    moved: Paged<IpNet, Epoch>,
    pub(super) has_customers: bool,
}

const NOWHERE: Route = Route { chances: Chances::NONE, numbers: u32::MAX };

impl Routes {
    pub(super) fn new(plan: Arc<Plan>, plans: &Plans) -> Self {
        let (kinds, cut, moved) = Default::default();
        let (coming, all) = (plans.newest().clone(), Ranges::new(NOWHERE));
        let mut routes = Self { plan, coming, all, kinds, cut, most_kinds: 0, moved, has_customers: false };
        routes.note_moves(plans, plans.oldest());
        routes.chart(EVERYWHERE.into());
        routes
    }

    /// Goes by another plan, and by the newest as the coming one. It costs only as much as those differ from the last.
    pub(super) fn follow(&mut self, plan: Arc<Plan>, plans: &Plans) {
        let earlier = std::mem::replace(&mut self.plan, plan);
        let foreseen = std::mem::replace(&mut self.coming, plans.newest().clone());
        let mut changed = [self.plan.changed_since(&earlier), self.coming.changed_since(&foreseen)].concat();
        changed.extend(self.note_moves(plans, &earlier));
        self.chart(if self.kinds.len() > self.most_kinds { EVERYWHERE.into() } else { regions(changed) });
    }

    /// Notes what has moved since an earlier plan, and forgets what is beyond the horizon. Returns the prefixes of both.
    fn note_moves(&mut self, plans: &Plans, earlier: &Arc<Plan>) -> Vec<IpNet> {
        let oldest = self.plan.from - i64::from(HORIZON / SECOND) - 1;
        let mut changes = Vec::from_iter(self.moved.iter().filter(|it| it.1 < oldest).map(|it| (it.0, None)));
        let between =
            plans.iter().filter(|it| earlier.version < it.version && it.version < self.plan.version);
        for (was, is) in [earlier].into_iter().chain(between).chain([&self.plan]).tuple_windows() {
            if is.from >= oldest {
                changes
                    .extend(regions(is.moved_since(was)).into_iter().map(|prefix| (prefix, Some(is.from))));
            }
        }
        let prefixes = changes.iter().map(|(prefix, _)| *prefix).collect();
        self.moved.apply(changes);
        prefixes
    }

    fn chart(&mut self, changed: Vec<IpNet>) {
        if changed == EVERYWHERE {
            (self.kinds, self.cut, self.has_customers) = Default::default();
        }
        let moved =
            self.moved.iter().map(|(prefix, _)| *prefix).filter(|it| !touching(&changed, *it).is_empty());
        let (moved, is_whole) = (moved.collect(), changed == EVERYWHERE);
        let Self { plan, coming, all, kinds, cut, has_customers, .. } = self;
        for (prefixes, has_moved) in [(changed, false), (moved, true)] {
            plan.chart(all, prefixes, NOWHERE, |entry, place, _| {
                let row = entry.to_row();
                let lowered = (coming.version != plan.version).then(|| lowered(entry, coming)).flatten();
                let (weighing, chances) = Weighing::of(lowered.as_ref().unwrap_or(&row));
                let (row_length, customer) = (row.prefix.prefix_len(), Customer::of(&row, plan));
                let cut = place.is_cut().then(|| number(cut, place.clone()));
                *has_customers |= customer.is_some();
                let kind = Kind { weighing, row_length, home: place.home, cut, customer, has_moved };
                Route { chances, numbers: number(kinds, kind) << 2 | division::place_of(&row) as u32 }
            });
        }
        if is_whole {
            self.most_kinds = 2 * self.kinds.len() + SPARE_KINDS;
        }
    }

    /// `None` if no row owns the route's addresses.
    #[inline]
    pub(super) fn kind(&self, route: Route) -> Option<&Kind> {
        self.kinds.get_index((route.numbers >> 2) as usize)
    }

    /// The shard that judges the prefix of this length around a host whose row is of this kind.
    #[inline]
    pub(super) fn shard(&self, kind: &Kind, host: IpAddr, length: u8) -> ShardId {
        let place =
            kind.cut.map(|number| &self.cut[number as usize]).filter(|place| length >= place.piece_len());
        place.map_or(kind.home, |place| place.shard_at(host))
    }

    /// The same for any host.
    pub(super) fn find_shard(&self, host: IpAddr, length: u8) -> Option<ShardId> {
        Some(self.shard(self.kind(self.all.get(host))?, host, length))
    }

    /// Whether an earlier plan may have had another shard for a host.
    pub(super) fn has_moved(&self, host: IpAddr) -> bool {
        !self.moved.is_empty() && self.kind(self.all.get(host)).is_none_or(|kind| kind.has_moved)
    }
}

/// A value's place in a set, which is copied only if it lacks the value.
fn number<T: Clone + Eq + std::hash::Hash>(all: &mut Arc<IndexSet<T, FixedState>>, value: T) -> u32 {
    all.get_index_of(&value).unwrap_or_else(|| Arc::make_mut(all).insert_full(value).0) as u32
}

/// A row with the lower of its own limits and those that a plan has for it, unless those are its own.
fn lowered(entry: &Entry, coming: &Plan) -> Option<Row> {
    let new = &coming.customers.rows().around(entry.prefix)?.cells().limits;
    let (mut limits, old) = (entry.cells().limits.clone(), &entry.cells().limits);
    (limits.host, limits.subnet) = (old.host.tighter(new.host), old.subnet.tighter(new.subnet));
    limits.prefix = old.prefix.tighter(new.prefix);
    limits.by_class.extend(new.by_class.iter().filter(|limit| !old.by_class.contains(limit)));
    (limits != *old).then(|| Row { limits, ..entry.to_row() })
}
