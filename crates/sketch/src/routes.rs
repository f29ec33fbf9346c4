//! Where a plan sends each address's traffic, and how much of it may wait.

use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use floodwall_model::{Level, Limit, NO_ROW, Plan, Ranges, Role, Row, RowId, ShardId, Volume, subnet_of};

use crate::LIMIT_SHARE;

/// The shard of an address that no customer has.
pub(crate) const NO_SHARD: ShardId = ShardId::MAX;

/// What is read only where traffic may wait.
#[derive(Clone, Copy)]
pub(crate) struct Owner {
    pub(crate) row: RowId,
    pub(crate) leeway: Leeway,
}

/// How much of one host, and of one subnet, of a row a collector may keep from the aggregators in a second.
#[derive(Clone, Copy)]
pub(crate) struct Leeway {
    /// For each of the two, the part of it that a packet is and that a byte is.
    parts: [[f32; 2]; 2],
}

impl Leeway {
    const NONE: Self = Self { parts: [[1.0; 2]; 2] };

    fn of_rows(plan: &Plan) -> impl Iterator<Item = Self> {
        let collectors = plan.with_role(Role::Collector).count() as u64;
        plan.customers.rows().iter().map(move |row| Self::of(row, collectors))
    }

    /// A row of one host gains nothing by waiting: its entries cannot be added to a neighbour's.
    fn of(row: &Row, collectors: u64) -> Self {
        if row.prefix.prefix_len() == row.prefix.max_prefix_len() {
            return Self::NONE;
        }
        let share = |limit: Limit, parts: u64| {
            let parts = parts.saturating_mul(LIMIT_SHARE * collectors.max(1));
            Volume { packets: limit.pps / parts, bytes: limit.bps / 8 / parts }
        };
        let subnet_bits = row.target(Level::Subnet, row.prefix.addr()).prefix_len() - row.prefix.prefix_len();
        let subnet = share(row.limits.subnet, 1).zip(share(row.limits.prefix, 1 << subnet_bits), u64::min);
        let host = share(row.limits.tightest_for_host(), 1).zip(subnet, u64::min);
        let parts = |volume: Volume| [volume.packets, volume.bytes].map(|amount| 1.0 / amount.max(1) as f32);
        Self { parts: [host, subnet].map(parts) }
    }

    /// How much of the host's and of the subnet's some packets and bytes are. Even nothing counts as a packet.
    #[inline]
    pub(crate) fn parts(&self, [packets, bytes]: [f32; 2]) -> [f32; 2] {
        let larger = |a: f32, b: f32| if a > b { a } else { b };
        self.parts.map(|[packet, byte]| larger(larger(packets, 1.0) * packet, bytes * byte))
    }
}

pub(crate) struct Routes {
    shards: Ranges<ShardId>,
    plan: Arc<Plan>,
    /// Of each range. They are most of the memory, and with low limits nothing ever asks for them.
    owners: OnceLock<Vec<Owner>>,
    /// The least part of any host's leeway that a packet is.
    lightest_packet: f32,
}

impl Routes {
    pub(crate) fn of(plan: &Arc<Plan>) -> Self {
        let by_row: Vec<_> = plan.customers.rows().iter().map(|row| plan.shard_of(row)).collect();
        let shards =
            plan.customers.owners().map(|row| if row == NO_ROW { NO_SHARD } else { by_row[row as usize] });
        let lightest_packet = Leeway::of_rows(plan).map(|leeway| leeway.parts[0][0]).fold(1.0, f32::min);
        Self { shards, plan: plan.clone(), owners: OnceLock::new(), lightest_packet }
    }

    /// Whether any row lets a sample at this rate wait.
    pub(crate) fn may_hold(&self, rate: u32) -> bool {
        rate as f32 * self.lightest_packet < 1.0
    }

    /// Replaces `found` with each item's shard and the number of its range. They must be of one family.
    #[inline]
    pub(crate) fn find<T>(
        &self,
        items: &[T],
        address: impl Fn(&T) -> IpAddr,
        found: &mut Vec<(ShardId, u32)>,
    ) {
        self.shards.find(items, address, found);
    }

    /// The first address of a host's /48, if that is in the same range. It is the shortest to write.
    pub(crate) fn start_of_subnet(&self, host: IpAddr, range: u32) -> Option<IpAddr> {
        let start = self.shards.v6_start(range)?;
        Some(subnet_of(host).addr()).filter(|first| IpAddr::V6(start) <= *first)
    }

    /// By the number of each range.
    pub(crate) fn owners(&self) -> &[Owner] {
        self.owners.get_or_init(|| {
            let by_row: Vec<_> = Leeway::of_rows(&self.plan).collect();
            let leeway = |row| if row == NO_ROW { Leeway::NONE } else { by_row[row as usize] };
            self.plan
                .customers
                .owners()
                .values()
                .iter()
                .map(|&row| Owner { row, leeway: leeway(row) })
                .collect()
        })
    }
}
