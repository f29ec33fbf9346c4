//! A scenario, expanded. Every process that is given the same scenario builds the same world.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use floodwall_model::{Count, Customers, Epoch, Limits};
use ipnet::IpNet;

use crate::borrowed;
use crate::export::FRAME_OVERHEAD;
use crate::flood::Flood;
use crate::network::{Background, Network, Sizing};
use crate::packet::Packet;
use crate::random::Dice;
use crate::scenario::{FloodSpec, Format, Scenario, ScenarioError, Shape, require};
use crate::truth::Stream;

/// Most draws of an address miss the cache. Made in a loop of their own, they wait for memory together.
const DRAWS_AT_ONCE: usize = 64;

/// What is fixed about one router.
#[derive(Clone, Debug)]
pub(crate) struct Profile {
    pub(crate) address: Ipv4Addr,
    pub(crate) format: Format,
    pub(crate) sampling: u32,
    pub(crate) clock_error_ms: i64,
    pub(crate) dice: Dice,
}

impl Profile {
    /// What a record of this many sampled packets adds to a window.
    #[inline]
    pub(crate) fn count(&self, packet: &Packet, samples: u32) -> Count {
        let size = packet.size + if self.format == Format::Sflow { FRAME_OVERHEAD } else { 0 };
        let packets = u64::from(samples) * u64::from(self.sampling);
        Count { records: 1, packets, bytes: packets * u64::from(size) }
    }
}

pub struct World {
    scenario: Scenario,
    background: Background,
    customers: Customers,
    floods: Vec<Flood>,
    pub(crate) routers: Vec<Profile>,
    /// A background record of a router that can export IPv6 is IPv6 if 16 random bits are under this.
    ipv6_threshold: u32,
}

impl World {
    /// A world with customers of its own, whose limits fit the scenario.
    pub fn new(scenario: Scenario) -> Result<Self, ScenarioError> {
        scenario.check()?;
        let dice = Dice::new(scenario.seed);
        let routers = profiles(&scenario, dice.fork(1));
        let mut network = Network::new(&scenario.network, sizing(&scenario, &routers), dice.fork(2))?;
        let ipv6_share = scenario.network.ipv6_share.min(ipv6_capable_share(&routers));
        let targets = aim(&scenario, |shape, dice| network.pick_target(shape, dice.unit(0) < ipv6_share))?;
        let rate = scenario.routers.records_per_second as f64;
        let customers = Customers::from(network.rows(rate * (1.0 - ipv6_share), rate * ipv6_share));
        Self::assemble(scenario, network.background, ipv6_share, customers, routers, targets)
    }

    /// A world over given customers. The scenario's background rate is lowered until it is innocent.
    pub fn with_customers(mut scenario: Scenario, customers: Customers) -> Result<Self, ScenarioError> {
        scenario.check()?;
        require(!customers.rows().is_empty(), "the customer file has no rows")?;
        let dice = Dice::new(scenario.seed);
        let routers = profiles(&scenario, dice.fork(1));
        let (background, ipv6_share) = borrowed::background(&customers, &scenario.network, dice.fork(2));
        let ipv6_share = ipv6_share.min(ipv6_capable_share(&routers));
        let (sizing, wanted) = (sizing(&scenario, &routers), scenario.routers.records_per_second);
        scenario.routers.records_per_second =
            borrowed::innocent_rate(&customers, &background, ipv6_share, sizing, wanted);
        let targets = aim(&scenario, |shape, dice| borrowed::pick_target(&customers, shape, dice))?;
        Self::assemble(scenario, background, ipv6_share, customers, routers, targets)
    }

    fn assemble(
        scenario: Scenario,
        background: Background,
        ipv6_share: f64,
        customers: Customers,
        routers: Vec<Profile>,
        targets: Vec<IpNet>,
    ) -> Result<Self, ScenarioError> {
        // NetFlow v5 has no IPv6, so the other routers carry more of it.
        let ipv6_threshold =
            (ipv6_share / ipv6_capable_share(&routers).max(f64::MIN_POSITIVE) * 65536.0) as u32;
        let floods = each_flood(&scenario).zip(targets);
        let floods = floods.map(|((spec, dice), target)| flood(spec, target, &customers, &routers, dice));
        let mut floods = floods.collect::<Result<Vec<_>, _>>()?;
        floods.sort_by_key(|flood| flood.start_ms);
        Ok(Self { scenario, background, customers, floods, routers, ipv6_threshold })
    }

    pub fn scenario(&self) -> &Scenario {
        &self.scenario
    }

    pub fn customers(&self) -> &Customers {
        &self.customers
    }

    /// The floods, in the order in which they start.
    pub fn floods(&self) -> &[Flood] {
        &self.floods
    }

    /// The address from which a router exports.
    pub fn router_address(&self, router: u32) -> Ipv4Addr {
        self.routers[router as usize].address
    }

    /// The collectors, of `collectors` in all, to which a router exports.
    pub fn collectors_of(&self, router: u32, collectors: usize) -> impl Iterator<Item = usize> + use<> {
        let copies = if self.scenario.routers.dual_export { collectors.min(2) } else { 1 };
        (0..copies).map(move |copy| (router as usize + copy) % collectors)
    }

    /// Whether the background keeps clear of this window's edges.
    pub fn is_audited(&self, epoch: Epoch) -> bool {
        epoch % Epoch::from(self.scenario.audit_every) == 0
    }

    /// Destinations of background traffic, the busy ones more often, as the routers draw them.
    pub fn sample_hosts(&self, draws: u32) -> BTreeSet<IpAddr> {
        let mut hosts = BTreeSet::new();
        self.records(Stream::Background, 0, 1 << 60, draws, |packet, _| _ = hosts.insert(packet.dst));
        hosts
    }

    /// The customer file under which the background is innocent and each flood is as large as it says.
    pub fn customer_csv(&self) -> String {
        let mut csv =
            "customer,prefix,host_pps,host_bps,subnet_pps,subnet_bps,prefix_pps,prefix_bps\n".to_owned();
        for row in self.customers.rows() {
            let Limits { host, subnet, prefix, .. } = &row.limits;
            let limits = [host, subnet, prefix].map(|limit| format!("{},{}", limit.pps, limit.bps)).join(",");
            writeln!(csv, "{},{},{limits}", row.customer, row.prefix).expect("a String takes any text");
        }
        csv
    }

    /// Calls `each` with a router's records of one stream, from its `first` on, and the samples in each.
    #[inline]
    pub(crate) fn records(
        &self,
        stream: Stream,
        router: u32,
        first: u64,
        len: u32,
        mut each: impl FnMut(&Packet, u32),
    ) {
        let profile = &self.routers[router as usize];
        match stream {
            Stream::Background => {
                let ipv6_threshold = if profile.format == Format::V5 { 0 } else { self.ipv6_threshold };
                let end = first + u64::from(len);
                let mut hosts = [IpAddr::from([0; 4]); DRAWS_AT_ONCE];
                for from in (first..end).step_by(DRAWS_AT_ONCE) {
                    for (record, host) in (from..end).zip(&mut hosts) {
                        let bits = profile.dice.bits(2 * record);
                        *host = if u32::from(bits as u16) < ipv6_threshold {
                            self.background.v6.draw((bits >> 32) as u32)
                        } else {
                            self.background.v4.draw((bits >> 32) as u32)
                        };
                    }
                    for (record, host) in (from..end).zip(hosts) {
                        each(&Packet::ordinary(host, profile.dice.bits(2 * record + 1)), 1);
                    }
                }
            }
            Stream::Flood(flood) => {
                let flood = &self.floods[flood as usize];
                let samples = flood.samples_per_record();
                for turn in 0..u64::from(len) {
                    each(&flood.packet(first + turn * self.stride(stream)), samples);
                }
            }
        }
    }

    /// The step between the numbers of one router's consecutive records of a stream.
    pub(crate) fn stride(&self, stream: Stream) -> u64 {
        match stream {
            Stream::Background => 1,
            Stream::Flood(flood) => self.floods[flood as usize].routers.len() as u64,
        }
    }
}

fn profiles(scenario: &Scenario, dice: Dice) -> Vec<Profile> {
    let spec = &scenario.routers;
    let profile = |(router, address): (usize, _)| {
        let ahead = dice.below(router as u64, 2) == 0;
        Profile {
            address,
            format: spec.formats[router % spec.formats.len()],
            sampling: spec.sampling[router % spec.sampling.len()],
            clock_error_ms: i64::from(spec.clock_error_ms) * if ahead { 1 } else { -1 },
            dice: dice.fork(router as u64),
        }
    };
    spec.sources.hosts().take(spec.count as usize).enumerate().map(profile).collect()
}

fn sizing(scenario: &Scenario, routers: &[Profile]) -> Sizing {
    let mean_sampling = mean_sampling(routers.iter());
    let highest = routers.iter().map(|router| router.sampling).max().unwrap_or(1);
    Sizing {
        host: scenario.network.limit_records.into(),
        mean_sampling,
        lumpiness: f64::from(highest) / mean_sampling,
    }
}

fn ipv6_capable_share(routers: &[Profile]) -> f64 {
    routers.iter().filter(|router| router.format != Format::V5).count() as f64 / routers.len() as f64
}

/// Each flood's group, and its own randomness.
fn each_flood(scenario: &Scenario) -> impl Iterator<Item = (&FloodSpec, Dice)> {
    let dice = Dice::new(scenario.seed).fork(3);
    let specs = scenario.floods.iter().flat_map(|spec| std::iter::repeat_n(spec, spec.count as usize));
    specs.zip((0..).map(move |number| dice.fork(number)))
}

/// Each flood's target: the one that the scenario names, or else one from `pick`.
fn aim(
    scenario: &Scenario,
    mut pick: impl FnMut(Shape, Dice) -> Result<IpNet, ScenarioError>,
) -> Result<Vec<IpNet>, ScenarioError> {
    let aim = |(spec, dice): (&FloodSpec, Dice)| match spec.target {
        Some(target) => Ok(target.trunc()),
        None => pick(spec.shape, dice.fork(2)),
    };
    each_flood(scenario).map(aim).collect()
}

fn mean_sampling<'a>(routers: impl ExactSizeIterator<Item = &'a Profile>) -> f64 {
    let count = routers.len() as f64;
    routers.map(|router| f64::from(router.sampling)).sum::<f64>() / count
}

fn flood(
    spec: &FloodSpec,
    target: IpNet,
    customers: &Customers,
    routers: &[Profile],
    dice: Dice,
) -> Result<Flood, ScenarioError> {
    let Some(row) = customers.covering(target) else {
        return Err(ScenarioError::Invalid(format!("flood.target {target} is no customer's")));
    };
    let limit = customers.row(row).limit(target);
    let largest = spec.vectors.iter().map(|class| Packet::attack_size(*class)).max().unwrap_or(1);
    let limit_pps = limit.pps.min(limit.bps / 8 / u64::from(largest));
    let can_carry = |router: &u32| match routers[*router as usize].format {
        Format::V5 => target.addr().is_ipv4(),
        Format::Sflow => spec.flow_seconds == 0,
        Format::V9 | Format::Ipfix => true,
    };
    let most = spec.routers.map_or(usize::MAX, |count| count as usize);
    let carriers: Arc<[u32]> = (0..routers.len() as u32).filter(can_carry).take(most).collect();
    require(!carriers.is_empty(), "a flood has no router: v5 cannot carry IPv6, nor sFlow long flows")?;
    let sampling = mean_sampling(carriers.iter().map(|router| &routers[*router as usize]));
    let samples_per_ms = limit_pps as f64 * spec.times_limit / sampling / 1000.0;
    require(samples_per_ms <= 1e5, "a flood is over 100 million records a second: is its limit off?")?;
    Ok(Flood {
        target,
        limit_pps,
        times_limit: spec.times_limit,
        start_ms: ((spec.start + spec.start_within * dice.fork(3).unit(0)) * 1000.0) as i64,
        duration_ms: (spec.seconds * 1000.0) as i64,
        pacing: spec.pacing,
        vectors: spec.vectors.clone(),
        flow_ms: i64::from(spec.flow_seconds) * 1000,
        samples_per_ms,
        routers: carriers,
        dice,
    })
}
