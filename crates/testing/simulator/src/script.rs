//! What a seed decides before the run: the cluster's size, its network, the routers and the floods.

use std::fmt;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use floodwall_fakes::{Conditions, member};
use floodwall_model::routers::Router;
use floodwall_model::{Member, Place, Plan, Policy, Role, Row, ShardId, Time};
use floodwall_traffic::{
    Flood, FloodSpec, Format, NetworkSpec, Pacing, RouterSpec, Scenario, Shape, Stall, VectorUse, World,
};
use ipnet::IpNet;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::STEP_MS;
use crate::record::Span;

/// The routers start this long after the nodes.
const ROUTERS_START_MS: i64 = 2000;
/// Longer than any run.
const EXPORT_SECONDS: u32 = 1000;
/// Traffic that must never be blocked, as a multiple of its limit.
const INNOCENT: f64 = 0.75;
const FIVE_PROTOCOLS: [&str; 5] = ["udp", "syn", "icmp", "gre", "esp"];

/// From this seed on, victims run services.
pub const FIRST_SERVICE: u64 = 5_000_000_000;

/// Where a seed's troubles lie. Each has a range of seeds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Climate {
    Mixed,
    /// Always the most faults. One in six of the mixed seeds has as many, and those find most bugs.
    Storm,
    /// A storm aimed at the collectors, whose routers stall often, and often export twice or in long records.
    RoughExport,
    /// Rows are cut into pieces on several shards, and moves of rows take the place of plain reloads.
    Pieces,
    /// As mixed, but victims run services, at which their floods aim.
    Services,
}

impl Climate {
    pub(crate) fn of(seed: u64) -> Self {
        match seed / 1_000_000_000 {
            0 => Self::Mixed,
            1 => Self::Storm,
            2 => Self::RoughExport,
            _ if seed >= FIRST_SERVICE => Self::Services,
            _ => Self::Pieces,
        }
    }
}

pub(crate) struct Script {
    pub(crate) plan: Plan,
    /// The network between faults.
    pub(crate) network: Conditions,
    /// The share of datagrams that is lost between faults.
    pub(crate) datagram_loss: f64,
    pub(crate) traffic: Arc<World>,
    pub(crate) boot: Time,
    pub(crate) routers_start: Time,
    /// Every flood is over by then, and every fault healed.
    pub(crate) calm: Time,
    pub(crate) climate: Climate,
}

impl Script {
    pub(crate) fn draw(climate: Climate, rng: &mut StdRng) -> Self {
        let (shards, collectors) = (pick(rng, &[1, 1, 2]), pick(rng, &[1, 2, 2, 3]));
        let shards = shards + ShardId::from(climate == Climate::Pieces);
        let named = |role, count| (0..count).map(move |n| member(&format!("{role}-{n}"), role, None));
        let members = named(Role::Controller, pick(rng, &[3, 3, 3, 3, 3, 3, 3, 5]))
            .chain((0..shards).flat_map(replicas))
            .chain(named(Role::Collector, collectors))
            .chain(named(Role::Enforcer, pick(rng, &[1, 2])))
            .collect();
        let stormy_seconds = rng.random_range(45..100);
        let scenario = scenario(rng, climate, collectors, f64::from(stormy_seconds));
        let traffic = Arc::new(World::new(scenario).expect("every drawn scenario is valid"));
        let (customers, policy) = (traffic.customers().clone(), policy(&traffic));
        let (delay, jitter, loss) = pick(rng, &[(0, 0, 0.0), (1, 2, 0.0), (1, 2, 0.0), (40, 10, 0.001)]);
        let [delay, jitter] = [delay, jitter].map(Duration::from_millis);
        let boot = floodwall_fakes::World::START.plus_ms(rng.random_range(0..60_000));
        let routers_start = boot.plus_ms(ROUTERS_START_MS);
        let mut plan = Plan { version: 0, from: 0, customers, shards, members, policy };
        if climate == Climate::Pieces {
            plan.move_rows(places(&plan, rng));
        }
        Self {
            plan,
            network: Conditions { delay, jitter, loss },
            datagram_loss: pick(rng, &[0.0, 0.0, 0.0, 0.0, 0.001]),
            traffic,
            boot,
            routers_start,
            calm: routers_start.plus_ms(i64::from(stormy_seconds) * 1000),
            climate,
        }
    }

    /// When a flood is on the wire, whether or not an edge drops it.
    pub(crate) fn span_of(&self, flood: &Flood) -> Span {
        let from = self.routers_start.plus_ms(flood.start_ms);
        Span { from, to: from.plus_ms(flood.duration_ms) }
    }

    /// The floods that are over their limits, with their numbers.
    pub(crate) fn attacks(&self) -> impl Iterator<Item = (usize, &Flood)> {
        self.traffic.floods().iter().enumerate().filter(|(_, flood)| flood.times_limit > 1.0)
    }

    pub(crate) fn flood_on(&self, target: IpNet) -> Option<&Flood> {
        self.traffic.floods().iter().find(|flood| flood.target == target)
    }

    /// How much longer than usual windows wait for their records.
    pub(crate) fn longest_flow_ms(&self) -> i64 {
        i64::from(self.traffic.scenario().longest_flow()) * 1000
    }

    /// For how long a flood's own routers may hold its flows. Until then a second is not known to be quiet.
    pub(crate) fn timeout_of(&self, flood: &Flood) -> i64 {
        if flood.routers().iter().any(|router| self.holds_flows(*router)) {
            self.longest_flow_ms()
        } else {
            0
        }
    }

    pub(crate) fn holds_flows(&self, router: u32) -> bool {
        let formats = &self.traffic.scenario().routers.formats;
        self.longest_flow_ms() > 0 && formats[router as usize % formats.len()] != Format::Sflow
    }

    /// The most slack that a router's samples have in a span. An sFlow backlog does not say when in its stall a packet passed.
    pub(crate) fn slack_ms(&self, router: u32, span: Span) -> i64 {
        let scenario = self.traffic.scenario();
        let is_sflow =
            scenario.routers.formats[router as usize % scenario.routers.formats.len()] == Format::Sflow;
        let stalls = scenario.stalls.iter().zip(self.stalls());
        let own =
            stalls.filter(|(stall, during)| is_sflow && router < stall.routers && during.overlaps(span));
        own.map(|(_, during)| during.to.ms_since(during.from)).sum()
    }

    /// When some routers export nothing.
    pub(crate) fn silences(&self) -> impl Iterator<Item = Span> {
        self.traffic.scenario().stalls.iter().map(|stall| {
            let from = self.routers_start.plus_ms((stall.start * 1000.0) as i64);
            Span { from, to: from.plus_ms((stall.seconds * 1000.0) as i64) }
        })
    }

    /// When some routers export nothing, or are catching up at four times their rate.
    pub(crate) fn stalls(&self) -> impl Iterator<Item = Span> {
        self.silences().map(|silence| silence.widened(0, silence.to.ms_since(silence.from) / 3 + 2 * STEP_MS))
    }
}

impl fmt::Display for Script {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = self.plan.members.iter().map(|member| &*member.name).collect();
        writeln!(f, "{}\n{:?}\n{:?}", names.join(" "), self.network, self.traffic.scenario().routers)?;
        for flood in self.traffic.floods() {
            let Flood {
                target,
                times_limit,
                limit_pps,
                vectors,
                flow_ms,
                pacing,
                worth,
                own,
                service_name,
                ..
            } = flood;
            let span = self.span_of(flood);
            writeln!(
                f,
                "{span}: {target} at {times_limit} x {limit_pps} (worth {worth:.0}) beside {own:.2} of {service_name}, {pacing:?}, {vectors:?}, {} routers, flows of {flow_ms} ms",
                flood.routers().len()
            )?;
        }
        self.stalls().try_for_each(|span| writeln!(f, "{span}: routers stall and catch up"))
    }
}

pub(crate) fn replicas(shard: ShardId) -> [Member; 3] {
    [0, 1, 2].map(|n| member(&format!("aggregator-{shard}-{n}"), Role::Aggregator, Some(shard)))
}

/// New places for most rows: whole, or in up to 256 pieces.
pub(crate) fn places(plan: &Plan, rng: &mut StdRng) -> Vec<Place> {
    let place = |row: &Row| {
        let (whole, bits) =
            (Place::whole(row.prefix, rng.random_range(0..plan.shards)), pick(rng, &[0, 1, 4, 8]));
        rng.random_bool(0.7).then(|| whole.cut(bits, |_| rng.random_range(0..plan.shards)))
    };
    plan.customers.rows().iter().filter_map(place).collect()
}

pub(crate) fn pick<T: Clone>(rng: &mut StdRng, choices: &[T]) -> T {
    choices.choose(rng).expect("there is a choice").clone()
}

/// NetFlow v5 cannot announce its active timeout, so that is configured.
fn policy(traffic: &World) -> Policy {
    let (mut policy, scenario) = (Policy::default(), traffic.scenario());
    let formats = (0..scenario.routers.count).zip(scenario.routers.formats.iter().cycle());
    let v5 = formats.filter(|(_, format)| **format == Format::V5 && scenario.longest_flow() > 0);
    policy.exporters.routers.extend(v5.map(|(router, _)| Router {
        active_timeout_s: NonZeroU32::new(scenario.longest_flow()),
        ..Router::new(traffic.router_address(router).into())
    }));
    policy
}

fn scenario(rng: &mut StdRng, climate: Climate, collectors: u32, stormy_seconds: f64) -> Scenario {
    let is_rough = climate == Climate::RoughExport;
    let rarely = if is_rough { 0.3 } else { 0.1 };
    // The first router carries anything, so that every flood has one.
    let mut formats = vec![Format::Ipfix, Format::V9, Format::Sflow, Format::V5];
    formats[..2].shuffle(rng);
    formats[1..].shuffle(rng);
    let count = collectors + rng.random_range(0..2);
    // The limits are worth 20, 100 or 150 samples a second, or with mixed rates about as many.
    let (sampling, host_pps): (&[u32], &[u64]) = pick(
        rng,
        &[
            (&[1000][..], &[100_000][..]),
            (&[1000], &[20_000, 100_000, 150_000]),
            (&[1000], &[150_000]),
            (&[2000, 500, 4096, 1000], &[200_000, 300_000, 100_000]),
        ],
    );
    let routers = RouterSpec {
        count,
        records_per_second: u64::from(count) * 150,
        formats,
        sampling: sampling.to_vec(),
        clock_error_ms: pick(rng, &[0, 300, 300, 3_600_000]),
        export_lag_ms: pick(rng, &[0, 0, 350, 700]),
        dual_export: rng.random_bool(rarely),
        export_dropped: rng.random_bool(0.3),
        ..RouterSpec::default()
    };
    let start = rng.random_range(10.0..stormy_seconds - 5.0);
    let stall = Stall { start, seconds: 3.0, routers: rng.random_range(1..=count) };
    let mut floods: Vec<_> = (0..rng.random_range(3..9)).map(|_| flood(rng, stormy_seconds)).collect();
    if climate == Climate::Services {
        floods
            .iter_mut()
            .filter(|flood| flood.times_limit >= 2.0)
            .for_each(|flood| aim_at_a_service(flood, rng));
    }
    if rng.random_bool(rarely) {
        let flow_seconds = pick(rng, &[3, 10]);
        floods.extend([INNOCENT, 2.0].map(|times_limit| FloodSpec {
            times_limit,
            start: rng.random_range(7.0..stormy_seconds - 30.0),
            seconds: 30.0,
            flow_seconds,
            ..FloodSpec::default()
        }));
    }
    Scenario {
        resampling: None,
        seed: rng.random(),
        seconds: EXPORT_SECONDS,
        audit_every: pick(rng, &[1, 5]),
        cluster: Default::default(),
        network: NetworkSpec {
            customers: 12,
            addresses: 600,
            host_pps: host_pps.to_vec(),
            ..NetworkSpec::default()
        },
        routers,
        floods,
        stalls: match is_rough {
            true => many_stalls(rng, count, stormy_seconds),
            false => rng.random_bool(0.2).then_some(stall).into_iter().collect(),
        },
    }
}

fn aim_at_a_service(flood: &mut FloodSpec, rng: &mut StdRng) {
    let mut vectors =
        ["one_length", "any_length", "any_port", "botnet", "mimic", "ntp", "syn"].map(String::from);
    vectors.shuffle(rng);
    (flood.vector_use, flood.vectors) = match rng.random_range(0..4) {
        0 => (VectorUse::Together, vectors[..3].to_vec()),
        1 => (VectorUse::InTurn, vectors[..2].to_vec()),
        _ => (VectorUse::InTurn, vectors[..1].to_vec()),
    };
    flood.services = ["web", "quic", "game", "dns", "voip", "broadband"].map(String::from).into();
    (flood.own_least, flood.own_most) = (0.1, 0.4);
}

/// At most one in every ten seconds.
fn many_stalls(rng: &mut StdRng, routers: u32, stormy_seconds: f64) -> Vec<Stall> {
    let stall = |nth: u32| {
        let (start, seconds) =
            (f64::from(nth * 10) + rng.random_range(0.0..4.0), pick(rng, &[0.2, 0.5, 1.0, 3.0]));
        rng.random_bool(0.6).then(|| Stall { start, seconds, routers: rng.random_range(1..=routers) })
    };
    (1..stormy_seconds as u32 / 10).filter_map(stall).collect()
}

fn flood(rng: &mut StdRng, stormy_seconds: f64) -> FloodSpec {
    use Pacing::{Even, Random};
    let either = pick(rng, &[Even, Random]);
    let (shape, pacing, times_limit, seconds): (_, _, _, f64) = match rng.random_range(0..50) {
        0..8 => (Shape::Host, Even, 1.5, 1.0),
        8..14 => (Shape::Host, either, INNOCENT, 25.0),
        14..16 => (Shape::Subnet, either, INNOCENT, 10.0),
        16..19 => (Shape::Host, Even, 0.89, 25.0),
        19..22 => (Shape::Host, Random, 0.9, 25.0),
        // It outlasts the hold, so its rule must be kept by more than a timer.
        22..28 => (Shape::Host, either, pick(rng, &[2.0, 4.0]), stormy_seconds),
        28..32 => (Shape::Subnet, either, 2.0, 3.0),
        32 => (pick(rng, &[Shape::Carpet, Shape::Spray]), either, 2.0, 2.0),
        33..37 => (Shape::Host, either, 1.2, 25.0),
        _ => (Shape::Host, either, pick(rng, &[2.0, 2.0, 6.0]), rng.random_range(2.0..20.0)),
    };
    let start = rng.random_range(7.0..(stormy_seconds - seconds).max(15.0));
    let seconds = seconds.min(stormy_seconds - start);
    let vectors = pick(rng, &[&["udp"][..], &["syn"], &["ntp", "icmp"], &FIVE_PROTOCOLS]);
    FloodSpec {
        shape,
        times_limit,
        start,
        seconds,
        pacing,
        own_most: if times_limit >= 2.0 { pick(rng, &[0.0, 0.2]) } else { 0.0 },
        vectors: vectors.iter().map(ToString::to_string).collect(),
        vector_use: if vectors.len() > 2 { VectorUse::Together } else { VectorUse::InTurn },
        routers: rng.random_bool(0.25).then_some(1),
        ..FloodSpec::default()
    }
}
