//! The scenario file: what to simulate. Every setting has a default, and together they make a small load.

use ipnet::{IpNet, Ipv4Net};
use serde::{Deserialize, Serialize};

use crate::catalog::ORDINARY;
use crate::profile::CACHE_FLOW_MS;

/// Why a scenario cannot be played.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    /// Bad TOML, an unknown key or a value of the wrong type. The message names the line.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("{0}")]
    Invalid(String),
}

/// Fails with `message` unless `holds`.
pub(crate) fn require(holds: bool, message: &str) -> Result<(), ScenarioError> {
    if holds { Ok(()) } else { Err(ScenarioError::Invalid(message.to_owned())) }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    pub seed: u64,
    /// How long the routers export.
    pub seconds: u32,
    /// Every so many seconds, the background keeps clear of one window's edges, where a record may count
    /// next door. The truth of that window is then a number and not a range.
    pub audit_every: u32,
    pub cluster: ClusterSpec,
    pub network: NetworkSpec,
    pub routers: RouterSpec,
    #[serde(rename = "flood")]
    pub floods: Vec<FloodSpec>,
    #[serde(rename = "stall")]
    pub stalls: Vec<Stall>,
    pub resampling: Option<Resampling>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            seed: 1,
            seconds: 30,
            audit_every: 5,
            cluster: ClusterSpec::default(),
            network: NetworkSpec::default(),
            routers: RouterSpec::default(),
            floods: Vec::new(),
            stalls: Vec::new(),
            resampling: None,
        }
    }
}

/// The cluster that `floodwall bench` starts for the load, and who watches it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterSpec {
    /// By default, three to twenty routers.
    pub collectors: Option<u32>,
    /// By default, enough for the background.
    pub shards: Option<u32>,
    pub enforcers: u32,
    pub dashboards: u32,
    /// The budget of rules, in place of the one that `init` writes.
    pub budget: Option<u32>,
    /// The run fails if a controller takes more memory.
    pub controller_mib_most: Option<u32>,
    /// The run fails if the 99th percentile of time to block is longer, for floods at twice their limit.
    pub block_ms_most: Option<u32>,
    /// The same for those that begin within 2 s of an outage.
    pub block_near_outage_ms_most: Option<u32>,
    /// Writers make so many joins, leaves and changes of limit.
    pub changes_per_second: u32,
}

impl Default for ClusterSpec {
    fn default() -> Self {
        Self {
            collectors: None,
            shards: None,
            enforcers: 2,
            dashboards: 0,
            budget: None,
            controller_mib_most: None,
            block_ms_most: None,
            block_near_outage_ms_most: None,
            changes_per_second: 0,
        }
    }
}

/// The customers and their ordinary traffic.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkSpec {
    pub customers: u32,
    /// Addresses that get background traffic.
    pub addresses: u32,
    /// The share of addresses, of background records and of host floods that is IPv6.
    pub ipv6_share: f64,
    /// The exponent of the addresses' popularity; zero is flat.
    pub zipf: f64,
    /// What an ordinary host's limit is worth, in sampled records a second.
    pub limit_records: u32,
    /// Hosts' limits in packets a second, in place of `limit_records`. Customers take them in turn.
    pub host_pps: Vec<u64>,
    /// The limits in packets are a hundred times as high, so that those in bits bind.
    pub limits_in_bits: bool,
    /// The share of customers with a part of their IPv4 prefix in another customer's row.
    pub nested_share: f64,
    /// Each customer's prefixes hold eight more rows, four deep. Some are a neighbour's, and one is the largest customer's.
    pub deep_rows: bool,
    /// The share of all records that goes to one broadband customer's /11.
    pub broadband_share: f64,
    /// Customers' prefixes lie far apart, not side by side.
    pub scattered: bool,
}

impl Default for NetworkSpec {
    fn default() -> Self {
        Self {
            customers: 200,
            addresses: 50_000,
            ipv6_share: 0.1,
            zipf: 1.0,
            limit_records: 100,
            host_pps: Vec::new(),
            limits_in_bits: false,
            nested_share: 0.0,
            deep_rows: false,
            broadband_share: 0.0,
            scattered: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    V5,
    V9,
    Ipfix,
    Sflow,
}

/// The routers and their faults.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RouterSpec {
    pub count: u32,
    /// Background records, over all routers.
    pub records_per_second: u64,
    /// The rate includes the floods but for a storm, on average over the run. The background is what they leave.
    pub floods_included: bool,
    /// Routers have these in equal shares.
    pub formats: Vec<Format>,
    /// Routers have these in equal shares; 1000 is one packet in a thousand.
    pub sampling: Vec<u32>,
    /// Routers send from consecutive addresses in here.
    pub sources: Ipv4Net,
    /// Each router's clock is this far ahead or behind.
    pub clock_error_ms: u32,
    /// Each router's clock is off by a further random amount, up to this either way.
    pub clock_spread_ms: u32,
    /// Flow records wait this long in the router. sFlow has no such cache.
    pub export_lag_ms: u32,
    /// The share of routers whose flow records wait longer still.
    pub late_share: f64,
    /// The least and the most by which such a router is late.
    pub late_ms: [u32; 2],
    /// Long flows last for a random time up to this.
    pub flow_ms: u32,
    /// The share of flow records that are long. Evenly paced floods have none.
    pub long_share: f64,
    /// The share of routers with a flow cache, where a fifth of the records last for up to a minute.
    pub cache_share: f64,
    /// A quarter of the background's flow records hold several packets, up to this many.
    pub packets_most: u32,
    /// The share of datagrams that is sent twice.
    pub duplicate_share: f64,
    /// The share of datagrams that is never sent.
    pub loss_share: f64,
    /// Each router exports to two collectors.
    pub dual_export: bool,
    /// Only this share of them does, up to a half. They have even numbers, so the collectors pair up.
    pub dual_share: f64,
    /// Routers sample before they filter, so blocked traffic is still exported.
    pub export_dropped: bool,
    /// Routers do not tell the enforcer what they drop.
    pub hide_drops: bool,
}

impl Default for RouterSpec {
    fn default() -> Self {
        Self {
            count: 16,
            records_per_second: 100_000,
            floods_included: false,
            formats: vec![Format::Ipfix, Format::V9, Format::Sflow, Format::V5],
            sampling: vec![1000],
            sources: Ipv4Net::new_assert([127, 1, 0, 0].into(), 16),
            clock_error_ms: 0,
            clock_spread_ms: 0,
            export_lag_ms: 0,
            late_share: 0.0,
            late_ms: [100, 400],
            flow_ms: 0,
            long_share: 0.5,
            cache_share: 0.0,
            packets_most: 1,
            duplicate_share: 0.0,
            loss_share: 0.0,
            dual_export: false,
            dual_share: 0.0,
            export_dropped: false,
            hide_drops: false,
        }
    }
}

impl RouterSpec {
    /// The longest that any router holds a flow record after its end, outside a stall.
    pub fn longest_lag_ms(&self) -> i64 {
        i64::from(self.export_lag_ms) + if self.late_share > 0.0 { self.late_ms[1].into() } else { 0 }
    }
}

/// What a flood is aimed at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shape {
    /// One address, among a customer's busy ones.
    Host,
    /// Every address of a /24.
    Subnet,
    /// Every address of a /16.
    Carpet,
    /// The same, under a limit so high that at twice it each /24 is at 0.4 times its own.
    DenseCarpet,
    /// Random addresses in an IPv6 /32.
    Spray,
    /// One of ten addresses in a customer's /20. It is owed a rule only if the scenario's budget has room for all.
    Storm,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Pacing {
    /// Records at equal intervals.
    Even,
    /// Steady traffic on the wire, in equal shares at its routers, which each sample it at random.
    Random,
}

/// How a flood uses the vectors of its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VectorUse {
    /// It has one after another.
    InTurn,
    /// It is an equal mix of them throughout.
    Together,
    /// It has one of them, chosen at random.
    One,
}

/// A group of like floods. Times are in seconds from the start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FloodSpec {
    pub shape: Shape,
    pub count: u32,
    /// So many begin each second from `start` until the run ends, in place of `count` and `start_within`.
    pub per_second: Option<f64>,
    /// The group comes again, on new targets, between so many seconds after each of its starts.
    pub again_after: Option<[f64; 2]>,
    /// A storm's victims lie anywhere in so many rows. Each must be stopped within 3 s, by a rule or a cover.
    pub rows: Option<u32>,
    /// It is a surge, which `routers.floods_included` leaves out.
    pub on_top: bool,
    /// A target of your choice in the customers' space, in place of `shape`.
    pub target: Option<IpNet>,
    /// The rate, as a multiple of the target's limit.
    pub times_limit: f64,
    /// The group's size as a multiple of `routers.records_per_second`, in place of `times_limit`.
    pub record_share: Option<f64>,
    /// The target has traffic of its own throughout, at a random share of its limit between these two.
    pub own_least: f64,
    pub own_most: f64,
    /// That traffic is one of these, chosen at random. Each is a name or is written out, as scenarios/README.md says.
    pub services: Vec<String>,
    pub start: f64,
    /// Each flood starts at a random moment in this long after `start`.
    pub start_within: f64,
    pub seconds: f64,
    pub pacing: Pacing,
    /// Each is a name or is written out. With none, it is more of the target's own traffic.
    pub vectors: Vec<String>,
    pub vector_use: VectorUse,
    /// How long each vector lasts if they come in turn, round and round. By default they share the flood's time.
    pub turn_seconds: Option<f64>,
    /// How many routers carry it; by default, all that can.
    pub routers: Option<u32>,
    /// Each router reports it as one flow record every so many seconds; zero is a record for each sample.
    pub flow_seconds: u32,
    /// Each of those records is a new flow, as when the flood moves to new sockets. Otherwise each router has one throughout.
    pub new_flows: bool,
    /// The sampled packets in each record, if it is sampled at random. sFlow can carry only one.
    pub packets: u32,
    /// What results call it.
    pub name: Option<String>,
    /// Matches that stop it and spare what can be spared. With them, its filter must meet the goals for a pair.
    pub answer: Vec<String>,
}

impl Default for FloodSpec {
    fn default() -> Self {
        Self {
            shape: Shape::Host,
            count: 1,
            per_second: None,
            again_after: None,
            rows: None,
            on_top: false,
            target: None,
            times_limit: 2.0,
            record_share: None,
            own_least: 0.0,
            own_most: 0.0,
            services: vec![ORDINARY.to_owned()],
            start: 8.0,
            start_within: 0.0,
            seconds: 5.0,
            pacing: Pacing::Random,
            vectors: vec!["udp".to_owned()],
            vector_use: VectorUse::InTurn,
            turn_seconds: None,
            routers: None,
            flow_seconds: 0,
            new_flows: false,
            packets: 1,
            name: None,
            answer: Vec::new(),
        }
    }
}

/// The first `routers` routers export nothing for a while, and then catch up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stall {
    pub start: f64,
    pub seconds: f64,
    pub routers: u32,
}

/// The first `routers` routers sample at another rate for a while. Their background keeps its number of records.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Resampling {
    pub start: u32,
    pub seconds: u32,
    pub routers: u32,
    pub sampling: u32,
}

impl Scenario {
    /// Reads a scenario file's text. [`World::new`](crate::World::new) checks the values.
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        Ok(toml::from_str(text)?)
    }

    /// The longest flow record, in seconds.
    pub fn longest_flow(&self) -> u32 {
        let cache_ms = if self.routers.cache_share > 0.0 { CACHE_FLOW_MS } else { 0 };
        self.active_timeout(self.routers.flow_ms.max(cache_ms))
    }

    /// What a router announces, unless it is zero, if its background's flows last up to `flow_ms`.
    pub(crate) fn active_timeout(&self, flow_ms: u32) -> u32 {
        self.floods.iter().map(|flood| flood.flow_seconds).fold(flow_ms.div_ceil(1000), u32::max)
    }

    /// Makes the network `factor` times as large. Floods, enforcers and dashboards shrink with it, but do not
    /// grow: the routers' room for rules is the same at any size.
    pub fn scale(&mut self, factor: f64) {
        let grow = |count: &mut u32| *count = (f64::from(*count) * factor).ceil() as u32;
        let shrink = |count: &mut u32| *count = (f64::from(*count) * factor.min(1.0)).ceil() as u32;
        let Self { cluster, network, routers, floods, stalls, resampling, .. } = self;
        routers.records_per_second = (routers.records_per_second as f64 * factor) as u64;
        [&mut routers.count, &mut network.customers, &mut network.addresses].into_iter().for_each(grow);
        cluster.shards.iter_mut().chain(stalls.iter_mut().map(|stall| &mut stall.routers)).for_each(grow);
        [&mut cluster.enforcers, &mut cluster.dashboards].into_iter().for_each(shrink);
        cluster.collectors.iter_mut().chain(resampling.iter_mut().map(|it| &mut it.routers)).for_each(grow);
        for flood in floods.iter_mut() {
            shrink(&mut flood.count);
            flood.rows.iter_mut().for_each(shrink);
            flood.routers.iter_mut().filter(|_| flood.on_top).for_each(grow);
            flood.per_second.iter_mut().for_each(|rate| *rate *= factor.min(1.0));
        }
        // Such a storm is one only while the budget is short.
        cluster.budget.iter_mut().filter(|_| floods.iter().any(|it| it.rows.is_some())).for_each(shrink);
    }

    pub(crate) fn check(&self) -> Result<(), ScenarioError> {
        let (network, routers) = (&self.network, &self.routers);
        let share = |value: f64| (0.0..=1.0).contains(&value);
        let time = |value: f64| (0.0..=1e7).contains(&value);
        require(self.seconds > 0 && self.audit_every > 0, "seconds and audit_every must be above 0")?;
        require(time(self.seconds.into()), "seconds must be at most 10 million")?;
        require(self.cluster.dashboards <= 1000, "cluster.dashboards must be at most 1,000")?;
        require((1..=100_000).contains(&network.customers), "network.customers must be 1 to 100,000")?;
        require(
            (2..=500_000_000).contains(&network.addresses),
            "network.addresses must be 2 to 500 million",
        )?;
        require(
            [network.ipv6_share, network.nested_share, network.broadband_share].into_iter().all(share),
            "network: ipv6_share, nested_share and broadband_share must be 0 to 1",
        )?;
        require(
            network.host_pps.iter().all(|pps| (1..1 << 40).contains(pps)),
            "network.host_pps needs limits from 1 to a trillion",
        )?;
        require((0.0..=3.0).contains(&network.zipf), "network.zipf must be 0 to 3")?;
        require(network.limit_records >= 10, "network.limit_records must be at least 10")?;
        require((1..=65_000).contains(&routers.count), "routers.count must be 1 to 65,000")?;
        require(routers.records_per_second <= 1 << 30, "routers.records_per_second is over a billion")?;
        require(
            routers.sources.hosts().nth(routers.count as usize - 1).is_some(),
            "routers.sources has fewer addresses than there are routers",
        )?;
        require(!routers.formats.is_empty(), "routers.formats is empty")?;
        require(
            !routers.sampling.is_empty() && routers.sampling.iter().all(|rate| (1..1 << 14).contains(rate)),
            "routers.sampling needs rates from 1 to 16,383, the most that NetFlow v5 can state",
        )?;
        require(
            [routers.duplicate_share, routers.loss_share, routers.late_share, routers.long_share]
                .into_iter()
                .all(share),
            "routers: duplicate_share, loss_share, late_share and long_share must be 0 to 1",
        )?;
        require(
            share(routers.cache_share) && share(2.0 * routers.dual_share),
            "routers: cache_share must be 0 to 1, and dual_share 0 to 0.5",
        )?;
        require(self.cluster.changes_per_second <= 100, "cluster.changes_per_second must be at most 100")?;
        require(
            self.resampling.is_none_or(|it| {
                let is_random = |flood: &FloodSpec| flood.pacing == Pacing::Random && flood.flow_seconds == 0;
                (1..1 << 14).contains(&it.sampling) && self.floods.iter().all(is_random)
            }),
            "resampling needs a rate from 1 to 16,383, and floods that are sampled at random",
        )?;
        require(routers.late_ms[0] <= routers.late_ms[1], "routers.late_ms must give the least first")?;
        require(routers.flow_ms <= 3_600_000, "routers.flow_ms must be at most an hour")?;
        require((1..=100).contains(&routers.packets_most), "routers.packets_most must be 1 to 100")?;
        for flood in &self.floods {
            require((1..=100).contains(&flood.packets), "flood.packets must be 1 to 100")?;
            require(
                [flood.start, flood.start_within, flood.seconds].into_iter().all(time),
                "flood: start, start_within and seconds must be 0 to 10 million",
            )?;
            require(
                (0.01..=1e6).contains(&flood.times_limit),
                "flood.times_limit must be 0.01 to a million",
            )?;
            require(flood.count <= 100_000, "flood.count must be at most 100,000")?;
            require(
                share(flood.own_most) && flood.record_share.is_none_or(|it| it > 0.0 && it <= 10.0),
                "flood: own_most must be 0 to 1, and record_share above 0 and at most 10",
            )?;
            require(
                flood.per_second.is_none_or(|it| (0.0..=1000.0).contains(&it) && flood.target.is_none()),
                "flood.per_second must be 0 to 1,000, with no target",
            )?;
            require(
                flood.again_after.is_none_or(|[least, most]| 1.0 <= least && least <= most && time(most)),
                "flood.again_after needs two times of a second or more, the least first",
            )?;
            require(
                flood.rows.is_none_or(|rows| rows > 0 && flood.shape == Shape::Storm),
                "flood.rows must be above 0, and is for storms",
            )?;
            require(
                (0.0..=flood.own_most).contains(&flood.own_least),
                "flood.own_least must be 0 to own_most",
            )?;
            require(!flood.services.is_empty(), "flood.services is empty")?;
            require(
                flood.turn_seconds.is_none_or(|it| it >= 0.1 && time(it)),
                "flood.turn_seconds must be 0.1 to 10 million",
            )?;
            require(
                !flood.new_flows
                    || (flood.vectors.len() == 1 && flood.seconds <= 1000.0 * f64::from(flood.flow_seconds)),
                "flood.new_flows needs one vector, and flow_seconds that are at least a thousandth of its seconds",
            )?;
            require(flood.target.is_none() || flood.count == 1, "a flood with a target must have count 1")?;
            require(flood.flow_seconds <= 120, "flood.flow_seconds must be at most 120")?;
        }
        require(
            self.stalls.iter().all(|stall| time(stall.start) && time(stall.seconds)),
            "stall: start and seconds must be 0 to 10 million",
        )
    }
}
