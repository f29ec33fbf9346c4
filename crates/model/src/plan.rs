//! What every node must agree on, and from which second.
//!
//! The controllers replicate plans and hand them out. A plan takes effect at a window boundary a few
//! seconds after it is agreed, so each window is counted under exactly one.

use std::fmt;
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Customers, Epoch, Row, routers};

/// A node's name, which its certificate carries.
pub type NodeName = Arc<str>;
/// A shard's number, from zero.
pub type ShardId = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Collector,
    Aggregator,
    Controller,
    Enforcer,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(["collector", "aggregator", "controller", "enforcer"][*self as usize])
    }
}

/// A node of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredMember", into = "StoredMember")]
pub struct Member {
    pub name: NodeName,
    pub role: Role,
    /// `host:port` at which other nodes reach it. Empty for collectors and enforcers, which only dial.
    pub peer: String,
    /// The base URL of its HTTP server.
    pub http: String,
    /// Set for aggregators.
    pub shard: Option<ShardId>,
    /// How often its key has been replaced. A certificate of an earlier generation is refused.
    pub key_generation: u32,
}

/// A member as logs, snapshots and caches hold it.
#[derive(Serialize, Deserialize)]
struct StoredMember(NodeName, Role, String, String, Tail);

/// The end of a stored member. Plans are known by the digest of their bytes, so this layout stays as 0.3.0 has it.
#[derive(Serialize, Deserialize)]
enum Tail {
    Plain,
    Replica(ShardId),
    Rekeyed(Option<ShardId>, u32),
}

impl From<StoredMember> for Member {
    fn from(StoredMember(name, role, peer, http, tail): StoredMember) -> Self {
        let (shard, key_generation) = match tail {
            Tail::Plain => (None, 0),
            Tail::Replica(shard) => (Some(shard), 0),
            Tail::Rekeyed(shard, generation) => (shard, generation),
        };
        Self { name, role, peer, http, shard, key_generation }
    }
}

impl From<Member> for StoredMember {
    fn from(Member { name, role, peer, http, shard, key_generation }: Member) -> Self {
        let tail = match key_generation {
            0 => shard.map_or(Tail::Plain, Tail::Replica),
            generation => Tail::Rekeyed(shard, generation),
        };
        Self(name, role, peer, http, tail)
    }
}

/// What is counted, and what may be blocked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// Destinations that no rule may touch.
    pub never_block: Vec<IpNet>,
    /// Sources that count towards no limit, and that rules spare.
    pub trusted: Vec<IpNet>,
    /// Floods are reported and not blocked, for every customer.
    pub alert_only: bool,
    /// The most rules in force at once.
    pub budget: u32,
    /// The shortest prefix length that an IPv4 rule may have.
    pub widest_v4: u8,
    /// The same for IPv6.
    pub widest_v6: u8,
    /// How long saved minutes are kept.
    pub retention_days: u32,
    /// Which routers may export, and corrections to what they send.
    pub exporters: routers::Settings,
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
            exporters: routers::Settings::default(),
        }
    }
}

/// One version of the customers, the members and the policy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Rises by one with each plan.
    pub version: u64,
    /// The first window counted under this plan.
    pub from: Epoch,
    pub customers: Customers,
    pub shards: ShardId,
    pub members: Vec<Member>,
    pub policy: Policy,
}

impl Plan {
    /// The shard that counts a row, and so every host and subnet that the row owns.
    ///
    /// The shard with the highest hash of the prefix wins, so a new shard takes only its own share.
    pub fn shard_of(&self, row: &Row) -> ShardId {
        let prefix = row.prefix.to_string();
        (0..self.shards)
            .max_by_key(|shard| xxh3_64_with_seed(prefix.as_bytes(), u64::from(*shard)))
            .unwrap_or(0)
    }

    /// Whether every address that `earlier` counts stays on its shard under this plan.
    pub fn keeps_routes_of(&self, earlier: &Self) -> bool {
        let stays = |prefix| match (earlier.customers.covering(prefix), self.customers.covering(prefix)) {
            (None, _) => true,
            (Some(_), None) => false,
            (Some(was), Some(is)) => {
                let (was, is) = (earlier.customers.row(was), self.customers.row(is));
                was.prefix == is.prefix || earlier.shard_of(was) == self.shard_of(is)
            }
        };
        let mut rows = earlier.customers.rows().iter().chain(self.customers.rows());
        self.shards == earlier.shards && rows.all(|row| stays(row.prefix))
    }

    /// About how many bytes it costs a controller, which has each name in its log and its snapshot too. The
    /// controllers decide by this, so it is the same on every machine.
    pub fn footprint(&self) -> usize {
        let Policy { never_block, trusted, exporters, .. } = &self.policy;
        let rows = self
            .customers
            .rows()
            .iter()
            .map(|row| 240 + 4 * row.customer.len() + 32 * row.limits.by_class.len());
        let routers = exporters.routers.iter().map(|router| 100 + 4 * router.external_interfaces.len());
        let members = self.members.iter().map(|member| 200 + member.peer.len() + member.http.len());
        rows.chain(routers).chain(members).sum::<usize>()
            + 20 * (never_block.len() + trusted.len() + exporters.allowed.len())
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.role == role)
    }

    pub fn replicas(&self, shard: ShardId) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.shard == Some(shard))
    }
}

/// The plans that recent and coming windows use, oldest first. Never empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plans {
    earlier: Vec<Arc<Plan>>,
    newest: Arc<Plan>,
}

impl Plans {
    pub fn new(plan: Arc<Plan>) -> Self {
        Self { earlier: Vec::new(), newest: plan }
    }

    /// Adds a plan, unless it is no newer than the newest.
    pub fn push(&mut self, plan: Arc<Plan>) {
        if plan.version > self.newest.version {
            self.earlier.push(std::mem::replace(&mut self.newest, plan));
        }
    }

    pub fn newest(&self) -> &Arc<Plan> {
        &self.newest
    }

    /// The plan under which a window is counted. The oldest plan also stands for the time before it.
    pub fn at(&self, epoch: Epoch) -> &Arc<Plan> {
        self.iter().rfind(|plan| plan.from <= epoch).unwrap_or(self.earlier.first().unwrap_or(&self.newest))
    }

    /// The plan with this version, while it is kept.
    pub fn version(&self, version: u64) -> Option<&Arc<Plan>> {
        self.iter().rfind(|plan| plan.version == version)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<Plan>> {
        self.earlier.iter().chain([&self.newest])
    }

    /// Forgets the plans that no window from `epoch` on uses.
    pub fn forget_before(&mut self, epoch: Epoch) {
        let version = self.at(epoch).version;
        self.earlier.retain(|plan| plan.version >= version);
    }
}
