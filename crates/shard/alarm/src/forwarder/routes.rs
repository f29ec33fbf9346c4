//! What a plan means for the alarm lane: each address's shard, and the chance that a record to it gives a sign.

use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Place, Plan, Ranges, Row, ShardId, customer_mark};
use foldhash::fast::FixedState;
use indexmap::IndexSet;

use super::signs::{Chances, TotalWeighing, Weighing};

/// All that most records need of their row.
#[derive(Clone, Copy)]
#[repr(align(16))]
pub(super) struct Route {
    pub(super) chances: Chances,
    /// A place in [`Routes::kinds`].
    kind: u32,
}

/// What many rows have in common, and so stays in the processor's cache.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct Kind {
    pub(super) weighing: Weighing,
    pub(super) row_length: u8,
    pub(super) home: ShardId,
    /// A place in [`Routes::cut`], if the row is cut into pieces.
    cut: Option<u32>,
    pub(super) customer: Option<Customer>,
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

pub(super) struct Routes {
    pub(super) plan: Arc<Plan>,
    pub(super) all: Ranges<Route>,
    kinds: Vec<Kind>,
    cut: Vec<Place>,
    pub(super) has_customers: bool,
}

impl Routes {
    /// Signs go by the limits of the `coming` plan where those are lower, so that a target which is over them is watched
    /// by the time that they hold.
    pub(super) fn new(plan: Arc<Plan>, coming: &Plan) -> Self {
        let (mut kinds, mut cut) = (IndexSet::<_, FixedState>::default(), Vec::new());
        let rows = plan.customers.rows().iter().map(|row| {
            let lowered = (coming.version != plan.version).then(|| lowered(row, coming)).flatten();
            let ((weighing, chances), place) =
                (Weighing::of(lowered.as_ref().unwrap_or(row)), plan.place(row));
            let (row_length, number) = (row.prefix.prefix_len(), place.is_cut().then_some(cut.len() as u32));
            let (kind, _) = kinds.insert_full(Kind {
                weighing,
                row_length,
                home: place.home,
                cut: number,
                customer: Customer::of(row, &plan),
            });
            cut.extend(Some(place).filter(Place::is_cut));
            Route { chances, kind: kind as u32 }
        });
        let (rows, nowhere) =
            (rows.collect::<Vec<_>>(), Route { chances: Chances::default(), kind: u32::MAX });
        let all = plan.customers.owners().map(|row| rows.get(row as usize).copied().unwrap_or(nowhere));
        let has_customers = kinds.iter().any(|kind| kind.customer.is_some());
        Self { has_customers, all, kinds: kinds.into_iter().collect(), cut, plan }
    }

    /// Whether a plan lowers any limit of the one in force.
    pub(super) fn are_lowered_by(&self, coming: &Plan) -> bool {
        coming.version != self.plan.version
            && self.plan.customers.rows().iter().any(|row| lowered(row, coming).is_some())
    }

    /// `None` if no row owns the route's addresses.
    #[inline]
    pub(super) fn kind(&self, route: Route) -> Option<&Kind> {
        self.kinds.get(route.kind as usize)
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
}

/// A row with the lower of its own limits and those that a plan has for it, unless those are its own.
fn lowered(row: &Row, coming: &Plan) -> Option<Row> {
    let new = &coming.customers.row_around(row.prefix)?.limits;
    let (mut limits, old) = (row.limits.clone(), &row.limits);
    (limits.host, limits.subnet) = (old.host.tighter(new.host), old.subnet.tighter(new.subnet));
    limits.prefix = old.prefix.tighter(new.prefix);
    limits.by_class.extend(new.by_class.iter().filter(|limit| !old.by_class.contains(limit)));
    (limits != *old).then(|| Row { limits, ..row.clone() })
}
