//! A scenario, expanded. Every process that is given the same scenario builds the same world.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use floodwall_model::{Customers, Epoch, Limits};
use ipnet::IpNet;

use crate::borrowed;
use crate::casting::floods;
use crate::catalog::{Catalog, ORDINARY};
use crate::flood::Flood;
use crate::mix::Mix;
use crate::network::{Background, Network, Rates};
use crate::profile::{CACHE_FLOW_MS, CACHE_LONG_SHARE, Profile};
use crate::random::Dice;
use crate::sampler::SLOT_MS;
use crate::scenario::{FloodSpec, Format, Scenario, ScenarioError, Shape, require};
use crate::schedule;
use crate::sizing::Sizing;

/// Where `floods_included` holds, the rate is the mean from this second on, when the routers are known.
const STEADY_FROM_MS: i64 = 6000;

pub struct World {
    scenario: Scenario,
    background: Background,
    /// The background's packets.
    pub(crate) ordinary: Arc<Mix>,
    customers: Customers,
    floods: Vec<Flood>,
    /// Each flood's [`Flood::followed_ms`].
    pub(crate) followed_ms: Vec<i64>,
    pub(crate) routers: Vec<Profile>,
    pub(crate) candidates: crate::candidates::Shared,
    background_rate: u64,
    /// A background record of a router that can export IPv6 is IPv6 if 16 random bits are under this.
    ipv6_threshold: u32,
    /// The same for an IPv4 record and the broadband customer.
    broadband_threshold: u32,
}

impl World {
    /// A world with customers of its own, whose limits fit the scenario.
    pub fn new(mut scenario: Scenario) -> Result<Self, ScenarioError> {
        scenario.check()?;
        schedule::expand(&mut scenario)?;
        let (dice, spec) = (Dice::new(scenario.seed), &scenario.network);
        let routers = profiles(&scenario, dice.fork(1));
        let host_pps = match &spec.host_pps[..] {
            [] => vec![f64::from(spec.limit_records) * mean(routers.iter(), |sampling| sampling)],
            given => given.iter().map(|pps| *pps as f64).collect(),
        };
        let mut network =
            Network::new(spec, Sizing::new(&scenario.routers, &routers), host_pps, dice.fork(2))?;
        let ipv6_share = spec.ipv6_share.min(ipv6_capable_share(&routers));
        let targets = aim(&scenario, |spec, dice| network.pick_target(spec, dice.unit(0) < ipv6_share))?;
        let customers_at = |rates| {
            let mut rows = network.rows(rates);
            for Limits { host, subnet, prefix, .. } in
                rows.iter_mut().map(|row| &mut row.limits).filter(|_| spec.limits_in_bits)
            {
                [host, subnet, prefix]
                    .into_iter()
                    .for_each(|limit| limit.pps = limit.pps.saturating_mul(100));
            }
            Customers::from(rows)
        };
        let all = scenario.routers.records_per_second as f64;
        let mut rate = all;
        if scenario.routers.floods_included {
            let floods = floods(&scenario, &targets, &customers_at(Rates::default()), &routers)?;
            let included = floods.iter().filter(|flood| flood.shape != Shape::Storm && !flood.on_top);
            rate -= included.map(|flood| mean_records_per_second(flood, &scenario)).sum::<f64>();
            require(rate >= 0.0, "the floods alone are more than routers.records_per_second")?;
        }
        let v6 = rate * ipv6_share;
        let broadband = if network.background.broadband.is_some() { all * spec.broadband_share } else { 0.0 };
        require(broadband <= rate - v6, "network.broadband_share is more than the IPv4 background")?;
        let rates = Rates { v4: rate - v6 - broadband, v6, broadband };
        let customers = customers_at(rates);
        Self::assemble(scenario, network.background, rates, customers, routers, &targets)
    }

    /// A world over given customers. The scenario's background rate is lowered until it is innocent.
    pub fn with_customers(mut scenario: Scenario, customers: Customers) -> Result<Self, ScenarioError> {
        scenario.check()?;
        schedule::expand(&mut scenario)?;
        require(!customers.rows().is_empty(), "the customer file has no rows")?;
        let dice = Dice::new(scenario.seed);
        let routers = profiles(&scenario, dice.fork(1));
        let (background, ipv6_share) = borrowed::background(&customers, &scenario.network, dice.fork(2));
        let ipv6_share = ipv6_share.min(ipv6_capable_share(&routers));
        let (sizing, wanted) =
            (Sizing::new(&scenario.routers, &routers), scenario.routers.records_per_second);
        let rate = borrowed::innocent_rate(&customers, &background, ipv6_share, &sizing, wanted) as f64;
        let rates = Rates { v4: rate * (1.0 - ipv6_share), v6: rate * ipv6_share, broadband: 0.0 };
        let targets = aim(&scenario, |spec, dice| borrowed::pick_target(&customers, spec.shape, dice))?;
        Self::assemble(scenario, background, rates, customers, routers, &targets)
    }

    fn assemble(
        scenario: Scenario,
        background: Background,
        Rates { v4, v6, broadband }: Rates,
        customers: Customers,
        routers: Vec<Profile>,
        targets: &[IpNet],
    ) -> Result<Self, ScenarioError> {
        let floods = floods(&scenario, targets, &customers, &routers)?;
        let all = v4 + v6 + broadband;
        let threshold = |part: f64, whole: f64| if part > 0.0 { (part / whole * 65536.0) as u32 } else { 0 };
        Ok(Self {
            background_rate: all.round() as u64,
            // NetFlow v5 has no IPv6, so the other routers carry more of it.
            ipv6_threshold: threshold(v6, all * ipv6_capable_share(&routers)),
            broadband_threshold: threshold(broadband, v4 + broadband),
            followed_ms: floods.iter().map(Flood::followed_ms).collect(),
            scenario,
            background,
            ordinary: Catalog::default().service(ORDINARY)?,
            customers,
            floods,
            routers,
            candidates: Default::default(),
        })
    }

    /// The background's records a second, over all routers.
    pub fn background_rate(&self) -> u64 {
        self.background_rate
    }

    /// The most records a second that the background and the floods have together.
    pub fn peak_rate(&self) -> u64 {
        let mut steps = BTreeMap::<i64, f64>::new();
        for flood in &self.floods {
            let records = flood.samples_per_ms * 1000.0 / f64::from(flood.packets);
            *steps.entry(flood.start_ms).or_default() += records;
            *steps.entry(flood.start_ms + flood.duration_ms).or_default() -= records;
        }
        let climb = |(now, peak): (f64, f64), step: f64| (now + step, peak.max(now + step));
        self.background_rate + steps.into_values().fold((0.0, 0.0), climb).1 as u64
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

    /// A router samples one packet in this many.
    pub fn sampling_of(&self, router: u32) -> u32 {
        self.routers[router as usize].sampling
    }

    /// The collectors, of `collectors` in all, to which a router exports.
    pub fn collectors_of(&self, router: u32, collectors: usize) -> impl Iterator<Item = usize> + use<> {
        let copies = if self.routers[router as usize].is_dual { collectors.min(2) } else { 1 };
        (0..copies).map(move |copy| (router as usize + copy) % collectors)
    }

    /// Whether the background keeps clear of this window's edges.
    pub fn is_audited(&self, epoch: Epoch) -> bool {
        epoch % Epoch::from(self.scenario.audit_every) == 0
    }

    /// Destinations of background traffic, the busy ones more often, as the routers draw them.
    pub fn sample_hosts(&self, draws: u32) -> BTreeSet<IpAddr> {
        let router = &self.routers[0];
        (0..draws).map(|n| self.draw_host(router, router.dice.bits(n.into()))).collect()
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

    /// How many slots each router plays.
    pub(crate) fn slots(&self) -> u32 {
        self.scenario.seconds * (1000 / SLOT_MS as u32)
    }

    /// The background records that each router has in this many slots.
    pub(crate) fn background_by(&self, slots: u64) -> u64 {
        slots * self.background_rate / (self.routers.len() as u64 * (1000 / SLOT_MS as u64))
    }

    /// The destination of the background record that these random bits select.
    #[inline]
    pub(crate) fn draw_host(&self, router: &Profile, bits: u64) -> IpAddr {
        let Background { v4, v6, broadband } = &self.background;
        let rank = (bits >> 32) as u32;
        if router.format != Format::V5 && u32::from(bits as u16) < self.ipv6_threshold {
            return v6.draw(rank);
        }
        let is_broadband = u32::from((bits >> 16) as u16) < self.broadband_threshold;
        broadband.as_ref().filter(|_| is_broadband).unwrap_or(v4).draw(rank)
    }
}

fn profiles(scenario: &Scenario, dice: Dice) -> Vec<Profile> {
    let spec = &scenario.routers;
    // Each round of routers but the first begins at a random place in a list, so that a collector gets a mix.
    let turn = |router: usize, len: usize, dice: Dice| {
        (router + if router < len { 0 } else { dice.below((router / len) as u64, len as u64) as usize }) % len
    };
    let profile = |(router, address): (usize, _)| {
        let (ahead, own) = (dice.below(router as u64, 2) == 0, dice.fork(router as u64));
        let format = spec.formats[turn(router, spec.formats.len(), dice.fork(1 << 32))];
        let error_ms =
            u64::from(spec.clock_error_ms) + own.fork(5).below(0, u64::from(spec.clock_spread_ms) + 1);
        Profile {
            address,
            format,
            sampling: spec.sampling[turn(router, spec.sampling.len(), dice.fork(2 << 32))],
            resampling: scenario.resampling.filter(|it| router < it.routers as usize),
            flow_ms: spec.flow_ms,
            long_share: spec.long_share,
            is_dual: spec.dual_export || (router % 2 == 0 && own.fork(7).unit(0) < 2.0 * spec.dual_share),
            clock_error_ms: error_ms as i64 * if ahead { 1 } else { -1 },
            lag_ms: if format == Format::Sflow { 0 } else { spec.export_lag_ms.into() },
            dice: own,
        }
    };
    let mut routers: Vec<_> =
        spec.sources.hosts().take(spec.count as usize).enumerate().map(profile).collect();
    let mut with_flows: Vec<_> = routers.iter_mut().filter(|router| router.format != Format::Sflow).collect();
    dice.fork(3 << 32).shuffle(&mut with_flows);
    let [least, most] = spec.late_ms.map(u64::from);
    let part = |share: f64| (f64::from(spec.count) * share).round() as usize;
    for router in with_flows.iter_mut().take(part(spec.late_share)) {
        router.lag_ms += (least + router.dice.fork(6).below(0, most - least + 1)) as i64;
    }
    for router in with_flows.iter_mut().rev().take(part(spec.cache_share)) {
        (router.flow_ms, router.long_share) = (CACHE_FLOW_MS, CACHE_LONG_SHARE);
    }
    routers
}

fn ipv6_capable_share(routers: &[Profile]) -> f64 {
    routers.iter().filter(|router| router.format != Format::V5).count() as f64 / routers.len() as f64
}

/// Each flood's group, and its own randomness.
pub(crate) fn each_flood(scenario: &Scenario) -> impl Iterator<Item = (&FloodSpec, Dice)> {
    let dice = Dice::new(scenario.seed).fork(3);
    let specs = scenario.floods.iter().flat_map(|spec| std::iter::repeat_n(spec, spec.count as usize));
    specs.zip((0..).map(move |number| dice.fork(number)))
}

/// Each flood's target: the one that the scenario names, or else one from `pick`.
fn aim(
    scenario: &Scenario,
    mut pick: impl FnMut(&FloodSpec, Dice) -> Result<IpNet, ScenarioError>,
) -> Result<Vec<IpNet>, ScenarioError> {
    let aim = |(spec, dice): (&FloodSpec, Dice)| match spec.target {
        Some(target) => Ok(target.trunc()),
        None => pick(spec, dice.fork(2)),
    };
    each_flood(scenario).map(aim).collect()
}

/// The mean over some routers of a function of the sampling rate.
pub(crate) fn mean<'a>(routers: impl ExactSizeIterator<Item = &'a Profile>, of: impl Fn(f64) -> f64) -> f64 {
    let count = routers.len() as f64;
    routers.map(|router| of(f64::from(router.sampling))).sum::<f64>() / count
}

/// What a flood and its victim's own traffic add to the steady part of the run.
fn mean_records_per_second(flood: &Flood, scenario: &Scenario) -> f64 {
    let end_ms = i64::from(scenario.seconds) * 1000;
    let playing_ms = end_ms.min(flood.start_ms + flood.duration_ms) - flood.start_ms.max(STEADY_FROM_MS);
    let playing_share = playing_ms.max(0) as f64 / (end_ms - STEADY_FROM_MS).max(1) as f64;
    flood.samples_per_ms
        * 1000.0
        * (playing_share / f64::from(flood.packets)
            + flood.own_pps / flood.limit_pps as f64 / flood.times_limit)
}
