//! Plans. A plan was known by the digest of its bytes, so later releases hid their additions in 0.3.0's layout.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::*;

#[derive(Clone, Deserialize)]
pub(crate) struct Plan {
    pub(crate) version: u64,
    pub(crate) from: Epoch,
    pub(crate) customers: Customers,
    pub(crate) shards: ShardId,
    pub(crate) members: Vec<Member>,
    pub(crate) policy: Policy,
}

impl Plan {
    pub(crate) fn with_role(&self, role: Role) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.role == role)
    }

    pub(crate) fn move_rows(&mut self, places: Vec<Place>) {
        self.customers.places.extend(places.into_iter().map(|place| (place.row, place)));
    }

    pub(crate) fn inherit_places(&mut self, earlier: &Self) {
        let inherit = |place: &Place| match (&place.pieces, Place::by_hash(place.row, self.shards)) {
            _ if self.shards == earlier.shards => place.clone(),
            (Some(pieces), _) => place.dealt(pieces.len().trailing_zeros() as u8, self.shards),
            (None, by_hash) if by_hash.home >= earlier.shards => by_hash,
            (None, _) => place.clone(),
        };
        let remaining = earlier.customers.places.values().filter(|it| self.customers.find(it.row).is_some());
        self.customers.places = remaining.map(|place| (place.row, inherit(place))).collect();
    }

    pub(crate) fn footprint(&self) -> usize {
        let (Policy { never_block, trusted, exporters, .. }, rows) = (&self.policy, self.customers.rows());
        (rows.iter().map(|row| 240 + 4 * row.customer.len() + 32 * row.limits.by_class.len()))
            .chain(exporters.routers.iter().map(|router| 100 + 4 * router.external_interfaces.len()))
            .chain(self.members.iter().map(|member| 200 + member.peer.len() + member.http.len()))
            .chain([never_block, trusted, &exporters.allowed].map(|ranges| 20 * ranges.len()))
            .sum()
    }
}

/// Oldest first.
#[derive(Clone, Deserialize)]
pub(crate) struct Plans(Vec<Arc<Plan>>, Arc<Plan>);

impl Plans {
    pub(crate) fn new(plan: Arc<Plan>) -> Self {
        Self(Vec::new(), plan)
    }

    pub(crate) fn newest(&self) -> &Arc<Plan> {
        &self.1
    }

    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<Plan>> {
        self.0.iter().chain([&self.1])
    }

    pub(crate) fn at(&self, epoch: Epoch) -> &Arc<Plan> {
        self.iter().rfind(|plan| plan.from <= epoch).or(self.0.first()).unwrap_or(&self.1)
    }

    pub(crate) fn push(&mut self, plan: Arc<Plan>) {
        if plan.version > self.1.version {
            self.0.push(std::mem::replace(&mut self.1, plan));
        }
    }

    pub(crate) fn forget_before(&mut self, epoch: Epoch) {
        let version = self.at(epoch).version;
        self.0.retain(|plan| plan.version >= version);
    }
}

#[derive(Clone, Deserialize)]
#[serde(from = "Vec<StoredRow>")]
pub(crate) struct Customers {
    /// In order of prefix.
    rows: Arc<[Row]>,
    pub(crate) places: BTreeMap<IpNet, Place>,
}

impl Customers {
    pub(crate) fn rows(&self) -> &[Row] {
        &self.rows
    }

    pub(crate) fn find(&self, prefix: IpNet) -> Option<usize> {
        self.rows.binary_search_by_key(&prefix, |row| row.prefix).ok()
    }

    /// The narrowest row that holds the whole of `target`.
    pub(crate) fn covering(&self, target: IpNet) -> Option<usize> {
        std::iter::successors(Some(target.trunc()), IpNet::supernet).find_map(|prefix| self.find(prefix))
    }

    pub(crate) fn row_around(&self, target: IpNet) -> Option<&Row> {
        self.covering(target).map(|at| &self.rows[at])
    }

    pub(crate) fn inside(&self, target: IpNet) -> impl Iterator<Item = &Row> {
        let first = self.rows.partition_point(|row| row.prefix < target);
        self.rows[first..].iter().take_while(move |row| target.contains(&row.prefix))
    }
}

#[derive(Serialize)]
pub(crate) struct Row {
    pub(crate) customer: String,
    pub(crate) prefix: IpNet,
    pub(crate) limits: Limits,
    pub(crate) action: Action,
    pub(crate) alert_only: bool,
    pub(crate) escalation: Escalation,
}

#[derive(Serialize)]
pub(crate) struct Limits {
    pub(crate) host: Limit,
    pub(crate) subnet: Limit,
    pub(crate) prefix: Limit,
    pub(crate) by_class: Vec<ClassLimit>,
    pub(crate) built_in: u8,
}

/// The last byte's lowest bit makes every rule a blackhole, and the built-in limits are above that. 0.3.0 stored only the
/// lowest bit, so every limit in its plans counts as chosen.
#[derive(Deserialize)]
struct StoredRow(String, IpNet, [Limit; 3], Vec<ClassLimit>, Action, Response, u8);

/// 0.3.0 stored `alert_only` here, and the first two variants have its bytes.
#[derive(Deserialize)]
enum Response {
    Block,
    Alert,
    Escalate(bool, Escalation),
    Placed(bool, Escalation, Place),
}

impl From<Vec<StoredRow>> for Customers {
    fn from(stored: Vec<StoredRow>) -> Self {
        let mut places = BTreeMap::new();
        let read = |StoredRow(customer, prefix, [host, subnet, whole], by_class, action, response, flags)| {
            let blackhole = if flags & 1 == 1 { Threshold::Always } else { Threshold::Never };
            let (alert_only, escalation) = match response {
                Response::Block => (false, Escalation { blackhole, ..Escalation::NONE }),
                Response::Alert => (true, Escalation { blackhole, ..Escalation::NONE }),
                Response::Escalate(alert_only, escalation) => (alert_only, escalation),
                Response::Placed(alert_only, escalation, place) => {
                    places.insert(place.row, place);
                    (alert_only, escalation)
                }
            };
            let limits = Limits { host, subnet, prefix: whole, by_class, built_in: flags >> 1 };
            Row { customer, prefix, limits, action, alert_only, escalation }
        };
        Self { rows: stored.into_iter().map(read).collect(), places }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Place {
    row: IpNet,
    home: ShardId,
    pieces: Option<Arc<[ShardId]>>,
}

impl Place {
    fn by_hash(row: IpNet, shards: ShardId) -> Self {
        let home =
            (0..shards).max_by_key(|shard| xxh3_64_with_seed(row.to_string().as_bytes(), (*shard).into()));
        let whole = Self { row, home: home.unwrap_or(0), pieces: None };
        if shards > 1 && row.addr().is_ipv4() && row.prefix_len() <= 13 {
            whole.dealt(8, shards)
        } else {
            whole
        }
    }

    fn dealt(&self, bits: u8, shards: ShardId) -> Self {
        let (bits, shards) = (bits.min(bits_to_subnets(self.row)).min(12), usize::from(shards.max(1)));
        let shard_of = |piece| ((usize::from(self.home) + piece + piece / shards) % shards) as ShardId;
        Self { pieces: (bits > 0).then(|| (0..1_usize << bits).map(shard_of).collect()), ..*self }
    }
}

/// By how many bits a prefix is wider than a /24 or a /48.
pub(crate) fn bits_to_subnets(prefix: IpNet) -> u8 {
    u8::saturating_sub(if prefix.addr().is_ipv4() { 24 } else { 48 }, prefix.prefix_len())
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Role {
    Collector,
    Aggregator,
    Controller,
    Enforcer,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "StoredMember")]
pub(crate) struct Member {
    pub(crate) name: NodeName,
    pub(crate) role: Role,
    pub(crate) peer: String,
    pub(crate) http: String,
    pub(crate) shard: Option<ShardId>,
    pub(crate) key_generation: u32,
}

#[derive(Deserialize)]
struct StoredMember(NodeName, Role, String, String, MemberTail);

/// 0.3.0 stored `Option<ShardId>` here.
#[derive(Deserialize)]
enum MemberTail {
    Plain,
    Replica(ShardId),
    Rekeyed(Option<ShardId>, u32),
}

impl From<StoredMember> for Member {
    fn from(StoredMember(name, role, peer, http, tail): StoredMember) -> Self {
        let (shard, key_generation) = match tail {
            MemberTail::Plain => (None, 0),
            MemberTail::Replica(shard) => (Some(shard), 0),
            MemberTail::Rekeyed(shard, generation) => (shard, generation),
        };
        Self { name, role, peer, http, shard, key_generation }
    }
}

#[derive(Clone, Deserialize)]
pub(crate) struct Policy {
    pub(crate) never_block: Vec<IpNet>,
    pub(crate) trusted: Vec<IpNet>,
    pub(crate) alert_only: bool,
    pub(crate) budget: u32,
    pub(crate) widest_v4: u8,
    pub(crate) widest_v6: u8,
    pub(crate) retention_days: u32,
    pub(crate) exporters: Exporters,
}

#[derive(Clone, Deserialize)]
pub(crate) struct Exporters {
    pub(crate) allowed: Vec<IpNet>,
    pub(crate) routers: Vec<Router>,
}

#[derive(Clone, Deserialize)]
pub(crate) struct Router {
    pub(crate) address: IpAddr,
    pub(crate) sampling_rate: Option<std::num::NonZeroU32>,
    pub(crate) path_delay_ms: u32,
    pub(crate) active_timeout_s: Option<std::num::NonZeroU32>,
    pub(crate) external_interfaces: Vec<u32>,
    pub(crate) count_egress: bool,
    /// `retired` in the lowest bit, which is all that 0.3.0 stored, and `no_sequence` in the next.
    pub(crate) flags: u8,
}
