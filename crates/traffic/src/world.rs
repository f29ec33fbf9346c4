//! A scenario, expanded. Every process that is given the same scenario builds the same world.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use floodwall_model::{Count, Customers, Epoch, Limits};
use ipnet::IpNet;

use crate::export::FRAME_OVERHEAD;
use crate::flood::Flood;
use crate::network::{Network, Sizing};
use crate::packet::Packet;
use crate::random::Dice;
use crate::scenario::{FloodSpec, Format, Scenario, ScenarioError, require};
use crate::truth::Stream;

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
    network: Network,
    customers: Customers,
    floods: Vec<Flood>,
    pub(crate) routers: Vec<Profile>,
    /// A background record of a router that can export IPv6 is IPv6 if 16 random bits are under this.
    ipv6_threshold: u32,
}

impl World {
    pub fn new(scenario: Scenario) -> Result<Self, ScenarioError> {
        scenario.check()?;
        let dice = Dice::new(scenario.seed);
        let routers = profiles(&scenario, dice.fork(1));
        let mean_sampling = mean_sampling(routers.iter());
        let highest = routers.iter().map(|router| router.sampling).max().unwrap_or(1);
        let host = scenario.network.limit_records.into();
        let sizing = Sizing { host, mean_sampling, lumpiness: f64::from(highest) / mean_sampling };
        let mut network = Network::new(&scenario.network, sizing, dice.fork(2))?;

        // NetFlow v5 has no IPv6, so the other routers carry more of it.
        let capable = routers.iter().filter(|router| router.format != Format::V5).count() as f64;
        let capable_share = capable / routers.len() as f64;
        let ipv6_share = scenario.network.ipv6_share.min(capable_share);
        let ipv6_threshold = (ipv6_share / capable_share.max(f64::MIN_POSITIVE) * 65536.0) as u32;

        let mut aimed = Vec::new();
        for spec in &scenario.floods {
            for _ in 0..spec.count {
                let dice = dice.fork(3).fork(aimed.len() as u64);
                let target = match spec.target {
                    Some(target) => target.trunc(),
                    None => network.pick_target(spec.shape, dice.fork(2).unit(0) < ipv6_share)?,
                };
                aimed.push((spec, target, dice));
            }
        }
        let rate = scenario.routers.records_per_second as f64;
        let customers = Customers::from(network.rows(rate * (1.0 - ipv6_share), rate * ipv6_share));
        let floods =
            aimed.into_iter().map(|(spec, target, dice)| flood(spec, target, &customers, &routers, dice));
        let mut floods = floods.collect::<Result<Vec<_>, _>>()?;
        floods.sort_by_key(|flood| flood.start_ms);
        Ok(Self { scenario, network, customers, floods, routers, ipv6_threshold })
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
                for record in first..first + u64::from(len) {
                    let bits = profile.dice.bits(2 * record);
                    let dst = if u32::from(bits as u16) < ipv6_threshold {
                        self.network.v6.draw((bits >> 32) as u32)
                    } else {
                        self.network.v4.draw((bits >> 32) as u32)
                    };
                    each(&Packet::ordinary(dst, profile.dice.bits(2 * record + 1)), 1);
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
    let limit_pps = customers.row(row).limit(target).pps;
    let can_carry = |router: &u32| match routers[*router as usize].format {
        Format::V5 => target.addr().is_ipv4(),
        Format::Sflow => spec.flow_seconds == 0,
        Format::V9 | Format::Ipfix => true,
    };
    let most = spec.routers.map_or(usize::MAX, |count| count as usize);
    let carriers: Arc<[u32]> = (0..routers.len() as u32).filter(can_carry).take(most).collect();
    require(!carriers.is_empty(), "a flood has no router: v5 cannot carry IPv6, nor sFlow long flows")?;
    let sampling = mean_sampling(carriers.iter().map(|router| &routers[*router as usize]));
    Ok(Flood {
        target,
        limit_pps,
        times_limit: spec.times_limit,
        start_ms: ((spec.start + spec.start_within * dice.fork(3).unit(0)) * 1000.0) as i64,
        duration_ms: (spec.seconds * 1000.0) as i64,
        pacing: spec.pacing,
        vectors: spec.vectors.clone(),
        flow_ms: i64::from(spec.flow_seconds) * 1000,
        samples_per_ms: limit_pps as f64 * spec.times_limit / sampling / 1000.0,
        routers: carriers,
        dice,
    })
}
