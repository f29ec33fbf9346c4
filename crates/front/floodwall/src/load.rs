//! What `sim`, `demo` and `bench` share: choosing a scenario, reaching a cluster, and stopping on a signal.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result, bail, ensure};
use floodwall_bench::Api;
use floodwall_config::{Config, Node};
use floodwall_model::{Customers, Row, Time};
use floodwall_traffic::{FloodSpec, Format, Pacing, Scenario, Shape, World, wall_clock};
use serde::Deserialize;
use serde::de::IntoDeserializer;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::client;

/// Floods start this long before the end at the latest, so that they play out.
const LAST_FLOOD_SECONDS: f64 = 6.0;
const STORM_SECONDS: f64 = 25.0;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Preset {
    /// 16 routers and 100,000 records a second in all four formats, for 25 s
    Small,
    /// 400 routers and 12 million untidy records a second, with 1,000 floods and 400 enforcers, for 60 s
    Carrier,
    /// The carrier with flow caches: a fifth of the flow records last up to 60 s; for 100 s
    Caches,
    /// The carrier's size in IPFIX at one sampling rate, with evenly paced floods, for 60 s
    Tidy,
    /// 50,000 victims that each get a rule, and 100 other floods during the storm and in the 75 s after it
    Storm,
    /// 20,000 victims of 200 records a second each on one shard, and 150 other floods, for 45 s
    Crowd,
    /// 2,000 routers and 20 to 60 million records a second, with 500,000 rows that change and a storm's pulses, for 220 s
    #[value(name = "tier-1")]
    Tier1,
}

impl Preset {
    fn scenario(self) -> Result<Scenario> {
        let mut scenario = Scenario::parse(match self {
            Self::Small => include_str!("../../../../scenarios/small.toml"),
            Self::Carrier | Self::Caches => include_str!("../../../../scenarios/carrier.toml"),
            Self::Storm => include_str!("../../../../scenarios/storm.toml"),
            Self::Crowd => include_str!("../../../../scenarios/crowd.toml"),
            Self::Tier1 => include_str!("../../../../scenarios/tier-1.toml"),
            Self::Tidy => include_str!("../../../../scenarios/tidy.toml"),
        })?;
        if let Self::Caches = self {
            (scenario.seconds, scenario.routers.flow_ms, scenario.routers.long_share) = (100, 60_000, 0.2);
        }
        Ok(scenario)
    }
}

/// A scenario, and changes to it. The flood options change its first group of floods.
#[derive(clap::Args)]
#[command(next_help_heading = "Load")]
pub(crate) struct Load {
    /// A built-in scenario
    #[arg(long, value_enum, default_value = "small")]
    preset: Preset,
    /// A scenario file, in place of a preset
    #[arg(long, value_name = "FILE", conflicts_with = "preset")]
    scenario: Option<PathBuf>,
    /// Multiply the routers, records, customers and addresses by this; under 1, also the floods and enforcers
    #[arg(long, value_name = "FACTOR", value_parser = parse_scale)]
    scale: Option<f64>,
    /// How long the routers export; the floods are spread over that time
    #[arg(long, value_name = "N")]
    seconds: Option<u32>,
    /// The seed of everything random
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// How many routers
    #[arg(long, value_name = "N")]
    routers: Option<u32>,
    /// Records a second, over all routers
    #[arg(long, value_name = "N")]
    rate: Option<u64>,
    /// The routers' formats, from v5, v9, ipfix and sflow
    #[arg(long, value_name = "LIST", value_delimiter = ',', value_parser = parse_format)]
    formats: Option<Vec<Format>>,
    /// The routers' sampling rates, such as 500,1000,2000
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    sampling: Option<Vec<u32>>,
    /// How far each router's clock is ahead or behind
    #[arg(long, value_name = "MS")]
    clock_error_ms: Option<u32>,
    /// Long flows last for a random time up to this
    #[arg(long, value_name = "MS")]
    flow_ms: Option<u32>,
    /// Every router exports to two collectors
    #[arg(long)]
    dual_export: bool,
    /// How many customers
    #[arg(long, value_name = "N")]
    customers: Option<u32>,
    /// How many addresses get background traffic
    #[arg(long, value_name = "N")]
    addresses: Option<u32>,
    /// The skew of the addresses' popularity; 0 is flat
    #[arg(long, value_name = "EXPONENT")]
    zipf: Option<f64>,
    /// The share of the traffic that is IPv6
    #[arg(long, value_name = "SHARE")]
    ipv6_share: Option<f64>,
    /// The share of all records that goes to one customer's /11
    #[arg(long, value_name = "SHARE")]
    broadband_share: Option<f64>,
    /// Put the customers' prefixes far apart
    #[arg(long)]
    scattered: bool,
    /// What an ordinary host's limit is worth, in records a second
    #[arg(long, value_name = "N")]
    limit_records: Option<u32>,
    /// Multiply the hosts' limits by this, and divide the number of floods and innocent targets by it
    #[arg(long, value_name = "FACTOR", value_parser = clap::value_parser!(u32).range(1..=1000))]
    raise_limits: Option<u32>,
    /// How many floods
    #[arg(long, value_name = "N")]
    floods: Option<u32>,
    /// Their rate, as a multiple of the limit
    #[arg(long, value_name = "X")]
    times_limit: Option<f64>,
    /// They all start within this long
    #[arg(long, value_name = "SECONDS")]
    floods_within: Option<f64>,
    /// They are sampled at random, which is the default outside the tidy preset
    #[arg(long)]
    random_sampling: bool,
    /// They are evenly paced
    #[arg(long, conflicts_with = "random_sampling")]
    even_pacing: bool,
    /// Add a storm: this many victims, ten to a customer, whose floods start within a second and last 25 s. If
    /// the scenario has a storm, give it this many, and raise its budget to match
    #[arg(long, value_name = "N")]
    storm: Option<u32>,
    /// When the storm starts [default: half way]
    #[arg(long, value_name = "SECONDS", requires = "storm")]
    storm_at: Option<f64>,
}

fn parse_format(name: &str) -> Result<Format, serde::de::value::Error> {
    Format::deserialize(name.into_deserializer())
}

fn parse_scale(text: &str) -> Result<f64> {
    let factor = text.parse()?;
    ensure!((0.001..=20.0).contains(&factor), "it must be 0.001 to 20");
    Ok(factor)
}

fn set<T>(setting: &mut T, given: Option<T>) {
    if let Some(given) = given {
        *setting = given;
    }
}

impl Load {
    pub(crate) fn scenario(self) -> Result<Scenario> {
        let mut scenario = match (&self.scenario, self.preset) {
            (Some(path), _) => {
                let read = || anyhow::Ok(Scenario::parse(&std::fs::read_to_string(path)?)?);
                read().with_context(|| path.display().to_string())?
            }
            (None, preset) => preset.scenario()?,
        };
        scenario.scale(self.scale.unwrap_or(1.0));
        set(&mut scenario.seconds, self.seconds);
        set(&mut scenario.seed, self.seed);
        let (routers, network) = (&mut scenario.routers, &mut scenario.network);
        set(&mut routers.count, self.routers);
        set(&mut routers.records_per_second, self.rate);
        set(&mut routers.formats, self.formats);
        set(&mut routers.sampling, self.sampling);
        set(&mut routers.clock_error_ms, self.clock_error_ms);
        set(&mut routers.flow_ms, self.flow_ms);
        set(&mut network.customers, self.customers);
        set(&mut network.addresses, self.addresses);
        set(&mut network.zipf, self.zipf);
        set(&mut network.ipv6_share, self.ipv6_share);
        set(&mut network.limit_records, self.limit_records);
        set(&mut network.host_pps, self.limit_records.map(|_| Vec::new()));
        set(&mut network.broadband_share, self.broadband_share);
        routers.dual_export |= self.dual_export;
        network.scattered |= self.scattered;
        if let Some(factor) = self.raise_limits {
            network.limit_records = network.limit_records.saturating_mul(factor);
            network.host_pps.iter_mut().for_each(|pps| *pps = pps.saturating_mul(factor.into()));
            scenario.floods.iter_mut().for_each(|floods| floods.count = floods.count.div_ceil(factor));
        }
        if scenario.floods.is_empty() && self.floods.is_some() {
            scenario.floods.push(FloodSpec::default());
        }
        // Floods that begin at a rate fill any run by themselves, and the others then keep their moments.
        let is_filled = scenario.floods.iter().any(|floods| floods.per_second.is_some());
        for (position, floods) in scenario.floods.iter_mut().enumerate().filter(|_| !is_filled) {
            let room = |seconds| (f64::from(seconds) - floods.start - LAST_FLOOD_SECONDS).max(0.0);
            let room = self.seconds.filter(|_| position == 0 || floods.start_within > 0.0).map(room);
            set(&mut floods.start_within, room);
        }
        if let Some(floods) = scenario.floods.first_mut() {
            set(&mut floods.start_within, self.floods_within);
            set(&mut floods.count, self.floods);
            set(&mut floods.times_limit, self.times_limit);
            set(&mut floods.pacing, self.random_sampling.then_some(Pacing::Random));
            set(&mut floods.pacing, self.even_pacing.then_some(Pacing::Even));
        }
        let own_storm = scenario.floods.iter_mut().find(|floods| floods.shape == Shape::Storm);
        if let Some((storm, count)) = own_storm.zip(self.storm) {
            let grown =
                |budget: u32| (f64::from(budget) * f64::from(count) / f64::from(storm.count.max(1))) as u32;
            scenario.cluster.budget = scenario.cluster.budget.map(|budget| grown(budget).max(budget));
            storm.count = count;
            set(&mut storm.start, self.storm_at);
        } else if let Some(count) = self.storm {
            let start = self.storm_at.unwrap_or(f64::from(scenario.seconds) / 2.0);
            let storm = FloodSpec {
                shape: Shape::Storm,
                count,
                start,
                start_within: 1.0,
                seconds: STORM_SECONDS,
                ..FloodSpec::default()
            };
            scenario.floods.push(storm);
        }
        Ok(scenario)
    }
}

/// This process's share of a run that is spread over machines.
#[derive(clap::Args)]
#[command(next_help_heading = "Several machines")]
pub(crate) struct Part {
    /// When the routers start, in Unix seconds; give every machine the same
    #[arg(long, value_name = "TIME")]
    start_at: Option<u32>,
    /// Play only the routers of collectors A up to, but not including, B
    #[arg(long, value_name = "A..B", value_parser = parse_range)]
    only: Option<Range<usize>>,
    /// Export from this one address of the machine, with a port for each router
    #[arg(long, value_name = "ADDRESS")]
    pub(crate) from: Option<Ipv4Addr>,
    /// Save what was sent and seen, for `floodwall bench --judge`
    #[arg(long, value_name = "FILE")]
    pub(crate) save: Option<PathBuf>,
    /// Play even at a cluster with real edges, which will block the floods' targets
    #[arg(long, help_heading = "Load")]
    block_for_real: bool,
}

pub(crate) fn parse_range(text: &str) -> Result<Range<usize>> {
    let (first, end) = text.split_once("..").context("expected two numbers, such as 0..6")?;
    let range = first.parse()?..end.parse()?;
    ensure!(range.start <= range.end, "the first number is the larger");
    Ok(range)
}

impl Part {
    /// By default, a whole second that leaves time to open the sockets.
    pub(crate) fn start(&self) -> Time {
        Time::start_of(self.start_at.map_or_else(|| wall_clock().plus_ms(1500).epoch(), i64::from))
    }

    pub(crate) fn collectors(&self) -> Range<usize> {
        self.only.clone().unwrap_or(0..usize::MAX)
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.only.is_none()
    }
}

/// Whether these customers are a world's own, under whose limits its background is innocent.
pub(crate) fn is_made_for(world: &World, customers: &Customers) -> bool {
    let limits = |row: &Row| (row.prefix, row.limits.host, row.limits.subnet, row.limits.prefix);
    let found = |row: &Row| customers.covering(row.prefix).map(|id| limits(customers.row(id)));
    let own = world.customers().rows();
    own.len() == customers.rows().len() && own.iter().all(|row| found(row) == Some(limits(row)))
}

/// Reaches the cluster that is running from `dir`.
pub(crate) fn attach(dir: &Path, part: &Part) -> Result<Api> {
    let config = Config::load(dir)?;
    let real = config.nodes().find(|node| node.edge.as_ref().is_some_and(|edge| *edge != Default::default()));
    if let Some(Node { name, .. }) = real.filter(|_| !part.block_for_real) {
        bail!(
            "{name} has a real edge, where simulated floods would block real traffic; in a lab, add --block-for-real"
        );
    }
    Api::attach(&std::env::current_exe()?, dir, client::agent(&config, Api::TIMEOUT)?)
}

/// A flag that Ctrl-C, SIGTERM and a closed terminal raise, in place of ending the process.
pub(crate) fn interruption() -> Result<Arc<AtomicBool>> {
    let flag = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, flag.clone())?;
    }
    Ok(flag)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_customer_file_with_a_row_more_or_fewer_is_not_the_worlds_own() {
        let world = World::new(Scenario::default()).unwrap();
        let own = Vec::from_iter(world.customers().rows().iter().cloned());
        let more = Row { prefix: "5.0.0.0/24".parse().unwrap(), ..own[0].clone() };
        let files = [own.clone(), [&own[..], &[more]].concat(), own[1..].to_vec()];
        let verdicts = files.map(|rows| is_made_for(&world, &rows.into()));
        assert_eq!(verdicts, [true, false, false]);
    }
}
