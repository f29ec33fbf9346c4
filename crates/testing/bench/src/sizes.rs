//! How many nodes a load needs.
//!
//! A replica merges on one thread, and its work is not records but entries: one for each address that a collector
//! sees in a tick. So the shards go by a sample of the traffic, and not by its rate alone.

use floodwall_traffic::World;

/// What one collector of the carrier reads in a tick.
const SAMPLE_RECORDS: u32 = 10_000;
/// What an IPv6 entry costs, in those of IPv4.
const IPV6_COST: f64 = 2.0;
/// The entries a second that a shard is given. The tidy load then has three shards.
const ENTRIES_A_SHARD: f64 = 2_700_000.0;
/// Beyond this many customer rows an entry costs more, since less of their tables stays in the cache.
const CACHED_ROWS: f64 = 32_000.0;

#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    pub collectors: u32,
    pub shards: u32,
    pub enforcers: u32,
}

impl Sizes {
    /// Three collectors to twenty routers, as the carrier has, and the scenario's shards or else enough.
    pub fn fitting(world: &World) -> Self {
        let (routers, cluster) = (&world.scenario().routers, &world.scenario().cluster);
        let hosts = world.sample_hosts(SAMPLE_RECORDS);
        let entries: f64 = hosts.iter().map(|host| if host.is_ipv6() { IPV6_COST } else { 1.0 }).sum();
        let entries_a_second = entries / f64::from(SAMPLE_RECORDS) * world.background_rate() as f64;
        // Ten times the carrier has six times the rows, and an entry there cost 1.7 times as much.
        let crowding = (world.customers().rows().len() as f64 / CACHED_ROWS).max(1.0).powf(0.25);
        let shards = (entries_a_second * crowding / ENTRIES_A_SHARD).ceil().max(1.0) as u32;
        Self {
            collectors: cluster.collectors.unwrap_or((routers.count * 3).div_ceil(20)).max(2),
            shards: cluster.shards.unwrap_or(shards),
            enforcers: cluster.enforcers,
        }
    }
}

#[cfg(test)]
mod tests {
    use floodwall_traffic::{NetworkSpec, Scenario};

    use super::*;

    fn shards(change: impl FnOnce(&mut NetworkSpec)) -> u32 {
        let mut scenario = Scenario::parse(include_str!("../../../../scenarios/tidy.toml")).unwrap();
        change(&mut scenario.network);
        Sizes::fitting(&World::new(scenario).unwrap()).shards
    }

    #[test]
    fn traffic_that_is_harder_to_merge_gets_more_shards_at_the_same_rate() {
        let flat = shards(|network| network.zipf = 0.0);
        let ipv6 = shards(|network| network.ipv6_share = 0.9);
        let many_rows = shards(|network| (network.customers, network.scattered) = (50_000, true));
        assert_eq!([shards(|_| {}), flat, ipv6, many_rows], [3, 5, 5, 4]);
    }
}
