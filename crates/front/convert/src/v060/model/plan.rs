//! What every node must agree on, and from which second.
//!
//! The controllers replicate plans and hand them out. A plan takes effect at a window boundary a few
//! seconds after it is agreed, so each window is counted under exactly one.

use std::collections::BTreeMap;
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::v060::model::{Customers, Epoch, Limit, Place, Row, routers};

/// A node's name, which its certificate carries.
pub(crate) type NodeName = Arc<str>;
/// A shard's number, from zero.
pub(crate) type ShardId = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Role {
    Collector,
    Aggregator,
    Controller,
    Enforcer,
}

/// A node of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub(crate) name: NodeName,
    pub(crate) role: Role,
    /// `host:port` at which other nodes reach it. Empty for collectors and enforcers, which only dial.
    pub(crate) peer: String,
    /// The base URL of its HTTP server.
    pub(crate) http: String,
    /// Set for aggregators.
    pub(crate) shard: Option<ShardId>,
    /// How often its key has been replaced. A certificate of an earlier generation is refused.
    pub(crate) key_generation: u32,
    /// The digest of an enforcer's edge settings, by which it can tell whether its own files are stale.
    pub(crate) edge: Option<u64>,
}

/// What is counted, and what may be blocked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Policy {
    /// Destinations that no rule may touch.
    pub(crate) never_block: Vec<IpNet>,
    /// Sources that count towards no limit, and that rules spare.
    pub(crate) trusted: Vec<IpNet>,
    /// Floods are reported and not blocked, for every customer.
    pub(crate) alert_only: bool,
    /// The most rules in force at once.
    pub(crate) budget: u32,
    /// The shortest prefix length that an IPv4 rule may have.
    pub(crate) widest_v4: u8,
    /// The same for IPv6.
    pub(crate) widest_v6: u8,
    /// How long saved minutes are kept.
    pub(crate) retention_days: u32,
    /// The limit for a subnet that no row owns. It only raises alerts.
    pub(crate) unlisted: Option<Limit>,
    /// Which routers may export, and corrections to what they send.
    pub(crate) exporters: routers::Settings,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            never_block: Vec::new(),
            trusted: Vec::new(),
            alert_only: false,
            budget: 3000,
            widest_v4: 8,
            widest_v6: 20,
            retention_days: 30,
            unlisted: None,
            exporters: routers::Settings::default(),
        }
    }
}

/// One version of the customers, the members and the policy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Plan {
    /// Rises with each plan. A change to only the files' notes uses up a number too.
    pub(crate) version: u64,
    /// The first window counted under this plan.
    pub(crate) from: Epoch,
    pub(crate) customers: Customers,
    pub(crate) shards: ShardId,
    pub(crate) members: Vec<Member>,
    pub(crate) policy: Policy,
}

impl Plan {
    /// The shards that count a row.
    pub(crate) fn place(&self, row: &Row) -> Place {
        self.chosen_place(row).cloned().unwrap_or_else(|| Place::by_hash(row.prefix, self.shards))
    }

    fn chosen_place(&self, row: &Row) -> Option<&Place> {
        self.customers.chosen_place(row.prefix).filter(|place| place.fits(row.prefix, self.shards))
    }

    /// Gives these rows new places. The others keep theirs.
    pub(crate) fn move_rows(&mut self, places: impl IntoIterator<Item = Place>) {
        let all = std::mem::take(&mut self.customers.places).into_iter().chain(places);
        let by_row: BTreeMap<_, _> = all.map(|place| (place.row(), place)).collect();
        self.customers.places = by_row.into_values().collect();
    }

    /// Keeps the places that `earlier` chose for the rows that remain. New shards take their share of them.
    pub(crate) fn inherit_places(&mut self, earlier: &Self) {
        let remains = |place: &&Place| {
            self.customers.inside(place.row()).next().is_some_and(|it| it.prefix == place.row())
        };
        let inherit = |place: &Place| {
            let by_hash = Place::by_hash(place.row(), self.shards);
            match place.is_cut() {
                _ if self.shards == earlier.shards => place.clone(),
                true => place.dealt(place.bits(), self.shards),
                false if by_hash.home >= earlier.shards => by_hash,
                false => place.clone(),
            }
        };
        self.customers.places = earlier.customers.places.iter().filter(remains).map(inherit).collect();
    }

    /// What decides which records count in which customers' rows, and which collectors they are expected from.
    pub(crate) fn counting(&self) -> impl PartialEq + Serialize {
        let rows = self.customers.rows().iter().map(|row| (row.prefix, &row.customer));
        let collectors = self.with_role(Role::Collector).map(|member| &member.name);
        (Vec::from_iter(rows), Vec::from_iter(collectors), &self.policy.exporters)
    }

    /// Whether every address that `earlier` counts stays on its shard under this plan.
    pub(crate) fn keeps_routes_of(&self, earlier: &Self) -> bool {
        let stays = |prefix| match (earlier.customers.covering(prefix), self.customers.covering(prefix)) {
            (None, _) => true,
            (Some(_), None) => false,
            (Some(was), Some(is)) => {
                let (was, is) = (earlier.customers.row(was), self.customers.row(is));
                let chosen = |plan| Self::chosen_place(plan, is);
                (was.prefix == is.prefix && chosen(earlier) == chosen(self)) || {
                    let (was, is) = (earlier.place(was), self.place(is));
                    was == is || (!was.is_cut() && !is.is_cut() && was.home == is.home)
                }
            }
        };
        // A row that both have can move only by a place that was chosen for it.
        let [was, is] = [earlier, self].map(|plan| plan.customers.rows());
        let is_same = |(was, is): &(&Row, &Row)| was.prefix == is.prefix;
        let head = was.iter().zip(is).take_while(is_same).count();
        let tail = was[head..].iter().rev().zip(is[head..].iter().rev()).take_while(is_same).count();
        let rows = [was, is].into_iter().flat_map(|rows| &rows[head..rows.len() - tail]);
        let placed = earlier.customers.places.iter().chain(&self.customers.places).map(Place::row);
        self.shards == earlier.shards && rows.map(|row| row.prefix).chain(placed).all(stays)
    }

    /// About how many bytes it costs a controller, which has each name in its log and its snapshot too. The
    /// controllers decide by this, so it is the same on every machine.
    pub(crate) fn footprint(&self) -> usize {
        let Policy { never_block, trusted, exporters, .. } = &self.policy;
        let rows = self.customers.rows().iter().map(|row| {
            240 + 4 * row.customer.len()
                + 32 * row.limits.by_class.len()
                + 64 * row.limits.extras.iter().len()
        });
        let routers = exporters.routers.iter().map(|router| {
            let labels =
                router.name.iter().chain(router.interfaces.values()).map(|label| 60 + 4 * label.len());
            100 + 4 * router.external_interfaces.len()
                + 20 * router.other_addresses.len()
                + labels.sum::<usize>()
        });
        let members = self.members.iter().map(|member| 200 + member.peer.len() + member.http.len());
        rows.chain(routers).chain(members).sum::<usize>()
            + 20 * (never_block.len() + trusted.len() + exporters.allowed.len())
    }

    pub(crate) fn with_role(&self, role: Role) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.role == role)
    }
}

/// The plans that recent and coming windows use, oldest first. Never empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Plans {
    earlier: Vec<Arc<Plan>>,
    newest: Arc<Plan>,
}

impl Plans {
    pub(crate) fn new(plan: Arc<Plan>) -> Self {
        Self { earlier: Vec::new(), newest: plan }
    }

    /// Adds a plan, unless it is no newer than the newest.
    pub(crate) fn push(&mut self, plan: Arc<Plan>) {
        if plan.version > self.newest.version {
            self.earlier.push(std::mem::replace(&mut self.newest, plan));
        }
    }

    pub(crate) fn newest(&self) -> &Arc<Plan> {
        &self.newest
    }

    /// The plan under which a window is counted. The oldest plan also stands for the time before it.
    pub(crate) fn at(&self, epoch: Epoch) -> &Arc<Plan> {
        self.iter().rfind(|plan| plan.from <= epoch).unwrap_or(self.earlier.first().unwrap_or(&self.newest))
    }

    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<Plan>> {
        self.earlier.iter().chain([&self.newest])
    }

    /// Forgets the plans that no window from `epoch` on uses.
    pub(crate) fn forget_before(&mut self, epoch: Epoch) {
        let version = self.at(epoch).version;
        self.earlier.retain(|plan| plan.version >= version);
    }
}
