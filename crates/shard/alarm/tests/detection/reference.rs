//! Random networks, held to a slow and plain reference that sees every sample in true time.
//!
//! `SEEDS=0..5000 cargo test --profile simulation -p floodwall-alarm reference` plays more of them.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Range;

use floodwall_model::Class::{Dns, Esp, Gre, Icmp, Ntp, Other, Syn, Tcp, Udp};
use floodwall_model::chance::{seconds_to_prove, spans_ms};
use floodwall_model::{Class, ClassSet, Level};
use ipnet::IpNet;
use itertools::iproduct;
use rand::prelude::*;

use crate::network::*;
use crate::rig::row;

const ONSET: i64 = 9000;
const END: i64 = 24_000;

fn seeds() -> Range<u64> {
    let range = |text: String| text.split_once("..").map(|(a, b)| a.parse().unwrap()..b.parse().unwrap());
    std::env::var("SEEDS").ok().and_then(range).unwrap_or(0..150)
}

fn any_router(rng: &mut SmallRng) -> Router {
    let (rates, lags) = ([500, 1000, 1000, 4096, 16_384], [0, 0, 0, 150, 390, 1000, 3000, 6000, 8000]);
    Router {
        rate: *rates.choose(rng).unwrap(),
        lag_ms: *lags.choose(rng).unwrap(),
        collector: rng.random_range(0..2),
        cache: Cache::None,
    }
}

/// A row with ordinary TCP to the upper half of one subnet and to many others, and at times an operator's rule or a
/// never-block range with a flood of its own.
fn any_network(rng: &mut SmallRng) -> Network {
    let worth = *[20, 100, 200].choose(rng).unwrap();
    let mut network = Network::new(row("10.0.0.0/16", [worth, 5 * worth, 40 * worth]));
    network.shards = rng.random_range(1..4);
    for (hosts, limit) in [(addresses("10.0.17.130", 100, 1), 5), (addresses("10.0.64.9", 500, 97), 35)] {
        for _ in 0..2 {
            let (router, kpps) = (any_router(rng), rng.random_range(0.02..0.35) * (limit * worth) as f64);
            network.send(Router { rate: router.rate.min(1000), ..router }, &hosts, Tcp, kpps, -8000..END);
        }
    }
    let (range, kpps) = (net("10.0.17.64/26"), rng.random_range(2.0..20.0) * worth as f64);
    match rng.random_range(0..4) {
        0 => network.never_block.push(range),
        1 => _ = network.rules.insert(range, Esp.into()),
        _ => return network,
    }
    network.send(
        any_router(rng),
        &addresses("10.0.17.65", 60, 1),
        Esp,
        kpps,
        rng.random_range(0..ONSET)..END,
    );
    network
}

/// The load of a target's busiest second, of those samples of some streams that `counts` picks.
fn busiest(
    network: &Network,
    target: IpNet,
    streams: &[Stream],
    counts: impl Fn(IpAddr, Class) -> bool,
) -> f64 {
    let mut weights = BTreeMap::<i64, u64>::new();
    for stream in streams {
        for (_, ms) in
            stream.samples().filter(|(host, _)| target.contains(host) && counts(*host, stream.class))
        {
            *weights.entry(ms / 25).or_default() += u64::from(stream.router.rate);
        }
    }
    let second = |from: &i64| weights.range(*from..from + 40).map(|(_, weight)| weight).sum::<u64>();
    weights.keys().map(second).max().unwrap_or(0) as f64 / network.row.limit(target).pps as f64
}

/// The same for what some rules let through of the traffic that may be blocked.
fn left(network: &Network, target: IpNet, streams: &[Stream], rules: &BTreeMap<IpNet, ClassSet>) -> f64 {
    busiest(network, target, streams, |host, class| {
        let is_dropped =
            |(ruled, classes): (&IpNet, &ClassSet)| ruled.contains(&host) && classes.contains(class);
        !network.never_block.iter().any(|range| range.contains(&host))
            && !rules.iter().chain(&network.rules).any(is_dropped)
    })
}

/// Plays the network that `draw` makes of each seed, and gathers what `judge` finds wrong.
fn check<T>(
    seeds: impl Iterator<Item = u64>,
    draw: impl Fn(&mut SmallRng) -> (Network, T),
    judge: impl Fn(&Network, T, &Outcome) -> Option<String>,
) {
    let faults = seeds.filter_map(|seed| {
        let (network, drawn) = draw(&mut SmallRng::seed_from_u64(seed));
        let outcome = network.play(END);
        let streams = network
            .streams
            .iter()
            .map(|it| (it.router, it.hosts.len(), it.class, it.kpps as u64, &it.during));
        let (streams, blocks) = (streams.collect::<Vec<_>>(), &outcome.blocks[..outcome.blocks.len().min(4)]);
        judge(&network, drawn, &outcome)
            .map(|fault| format!("seed {seed}: {fault}: {blocks:?} of {streams:?}"))
    });
    let faults: Vec<String> = faults.collect();
    assert!(faults.is_empty(), "{} are wrong:\n{}", faults.len(), faults[..faults.len().min(8)].join("\n"));
}

#[test]
fn a_flood_that_one_router_shows_is_stopped_in_time_whatever_other_traffic_is_added() {
    let draw = |rng: &mut SmallRng| {
        let mut network = any_network(rng);
        let (level, load) = (*Level::ALL.choose(rng).unwrap(), *[2.05, 2.05, 3.0, 8.0].choose(rng).unwrap());
        let target = network.row.target(level, "10.0.17.1".parse().unwrap());
        let hosts = match level {
            Level::Host => addresses("10.0.17.1", 1, 1),
            Level::Subnet => addresses("10.0.17.1", rng.random_range(6..60), 1),
            _ => addresses("10.0.20.1", rng.random_range(60..900), 53),
        };
        let kpps = load * network.row.limit(target).pps as f64 / 1000.0;
        let router = any_router(rng);
        network.send(
            Router { rate: router.rate.min(1000), ..router },
            &hosts,
            Udp,
            kpps,
            ONSET..ONSET + 2000,
        );
        let flood = network.streams.last().unwrap().clone();
        for _ in 0..rng.random_range(0..3) {
            let from = ONSET + rng.random_range(-3000..1000);
            let (more, during) =
                (kpps / load * rng.random_range(0.1..1.1), from..from + rng.random_range(500..4000));
            network.send(any_router(rng), &hosts, *[Udp, Udp, Icmp].choose(rng).unwrap(), more, during);
        }
        (network, (target, flood))
    };
    check(seeds(), draw, |network, (target, flood), outcome| {
        let rules = outcome.rules_at(ONSET + flood.router.lag_ms + DEADLINE_MS);
        let left = left(network, target, &[flood], &rules);
        (left > 1.0).then(|| format!("{left:.2} times the limit of {target} gets through"))
    });
}

#[test]
fn floods_on_single_addresses_get_those_and_their_own_protocol_and_no_more() {
    let draw = |rng: &mut SmallRng| {
        let mut network = any_network(rng);
        let step = *[1, 1, 4096].choose(rng).unwrap();
        let victims = addresses("10.0.17.1", rng.random_range(1..12), step);
        let (class, load) = (*[Udp, Ntp, Icmp].choose(rng).unwrap(), *[2.05, 3.0, 25.0].choose(rng).unwrap());
        let kpps = load * victims.len() as f64 * network.row.limits.host.pps as f64 / 1000.0;
        let during = ONSET..ONSET + rng.random_range(2000..12_000);
        let router = any_router(rng);
        network.send(Router { rate: router.rate.min(1000), ..router }, &victims, class, kpps, during.clone());
        if rng.random() {
            network.send(any_router(rng), &victims, class, kpps * rng.random_range(0.05..0.5), during);
        }
        if rng.random_ratio(1, 4) {
            let from = ONSET + rng.random_range(-1000..500);
            network.paused = from..from + 1500;
        }
        (network, (victims, class))
    };
    check(seeds(), draw, |network, (victims, class), outcome| {
        let right: BTreeMap<IpNet, ClassSet> =
            victims.iter().map(|victim| ((*victim).into(), ClassSet::from(class).as_matched())).collect();
        let wide =
            [net("10.0.17.0/24"), network.row.prefix].map(|it| left(network, it, &network.streams, &right));
        assert!(wide.iter().all(|load| *load < 0.9), "the rest is innocent: {wide:?}");
        // A part that comes long before the rest is judged by itself, and may be a carpet.
        let floods = network.streams.iter().filter(|it| it.class == class);
        let last_ms = floods.map(|it| it.router.lag_ms).max().unwrap();
        let is_early = |it: &&Stream| it.class != class || it.router.lag_ms + 1500 < last_ms;
        let (early, mut rules) =
            (network.streams.iter().filter(is_early).cloned().collect::<Vec<_>>(), outcome.rules_at(END));
        rules.retain(|target, _| {
            right.contains_key(target) || left(network, *target, &early, &BTreeMap::new()) <= 1.0
        });
        (rules != right).then(|| format!("{:?} are blocked", outcome.targets()))
    });
}

#[test]
fn a_carpet_gets_one_rule_for_its_own_protocol() {
    let draw = |rng: &mut SmallRng| {
        let mut network = any_network(rng);
        let (target, hosts, load) = match rng.random() {
            true => (net("10.0.17.0/24"), addresses("10.0.17.1", rng.random_range(25..60), 1), 2.1),
            false => (network.row.prefix, addresses("10.0.20.1", 900, 53), rng.random_range(2.1..3.0)),
        };
        let (class, parts) = (*[Udp, Ntp, Icmp].choose(rng).unwrap(), rng.random_range(1..3));
        for _ in 0..parts {
            let (router, kpps) = (any_router(rng), load * network.row.limit(target).pps as f64 / 1000.0);
            let router = Router { rate: router.rate.min(1000), ..router };
            network.send(router, &hosts, class, kpps / f64::from(parts), ONSET..END);
        }
        (network, (target, class))
    };
    check(seeds(), draw, |_, (target, class), outcome| {
        let right = [(target, ClassSet::from(class).as_matched())].into();
        (outcome.rules_at(END) != right).then(|| format!("{:?} are blocked", outcome.rules_at(END)))
    });
}

/// A subnet with ordinary TCP, and the one or two prompt routers that carry it, whose caches are of any kind.
fn any_cached_network(rng: &mut SmallRng) -> (Network, Vec<Router>) {
    let worth = *[20, 100, 200].choose(rng).unwrap();
    let mut network = Network::new(row("10.0.0.0/16", [worth, 5 * worth, 1 << 20]));
    let any_cache = |rng: &mut SmallRng| {
        let scanned = Cache::Scanned(rng.random_range(0..1000));
        *[Cache::None, scanned, Cache::Staggered(1), Cache::Staggered(4)].choose(rng).unwrap()
    };
    let collectors = rng.random_range(0..2)..2;
    let routers: Vec<_> =
        collectors.map(|collector| Router { collector, cache: any_cache(rng), ..PROMPT }).collect();
    let kpps = rng.random_range(0.1..0.7) * (5 * worth) as f64 / routers.len() as f64;
    for router in &routers {
        let is_short = routers.len() == 1 && rng.random();
        let router = Router { cache: if is_short { Cache::None } else { router.cache }, ..*router };
        network.send(router, &addresses("10.0.17.130", 20, 1), Tcp, kpps, -3000..ONSET + 7000);
    }
    (network, routers)
}

/// Floods some addresses of that subnet, each at `load` times its limit.
fn flood_hosts(network: &mut Network, routers: &[Router], count: u32, load: f64, ms: i64) -> Vec<Stream> {
    let kpps = load * f64::from(count) * network.row.limits.host.pps as f64 / 1000.0 / routers.len() as f64;
    for router in routers {
        network.send(*router, &addresses("10.0.17.1", count, 1), Udp, kpps, ONSET..ONSET + ms);
    }
    network.streams[network.streams.len() - routers.len()..].to_vec()
}

fn only_hosts(_: &Network, count: u32, outcome: &Outcome) -> Option<String> {
    let right: Vec<_> = addresses("10.0.17.1", count, 1).into_iter().map(IpNet::from).collect();
    let wide = outcome.blocks.iter().find(|(_, target, _)| !right.contains(target));
    (outcome.targets() != right).then(|| format!("{wide:?} is blocked"))
}

#[test]
fn floods_on_single_addresses_get_no_wider_rule_behind_caches_of_one_second() {
    let draw = |rng: &mut SmallRng| {
        let ((mut network, routers), count) = (any_cached_network(rng), *[3, 10, 50].choose(rng).unwrap());
        flood_hosts(&mut network, &routers, count, *[2.05, 2.05, 3.0].choose(rng).unwrap(), 6000);
        (network, count)
    };
    check(seeds(), draw, only_hosts);
    let with_unseen_caches = |rng: &mut SmallRng| {
        let (mut network, count) = draw(rng);
        let ordinary = network.streams.iter_mut().filter(|it| it.class == Tcp);
        ordinary.for_each(|it| it.router.cache = Cache::None);
        (network, count)
    };
    check(seeds().chain([190, 1650]), with_unseen_caches, only_hosts);
}

fn any_restart(rng: &mut SmallRng) -> (Network, u32) {
    let ((mut network, mut routers), count) = (any_cached_network(rng), *[3, 10].choose(rng).unwrap());
    routers.iter_mut().for_each(|router| router.cache = Cache::None);
    flood_hosts(&mut network, &routers, count, *[2.05, 2.05, 3.0].choose(rng).unwrap(), 7000);
    let from = ONSET + rng.random_range(-500..1400);
    network.down =
        (from..from + rng.random_range(40..700), rng.random_range(0..2) * rng.random_range(0..700));
    (network, count)
}

#[test]
fn floods_on_single_addresses_get_no_wider_rule_when_a_collector_restarts_as_they_begin() {
    check((0..150).chain([1041]), any_restart, only_hosts);
}

/// The listed seeds lose so much to the restart that their hosts are not proved in time.
#[test]
fn after_a_restart_host_floods_get_their_subnet_only_at_a_deadline_that_the_other_collectors_routers_set() {
    let seeds = seeds().map(|seed| seed + 150).chain([202, 224, 870, 1218, 1329, 1404, 1542, 2216]);
    check(seeds, any_restart, |network, count, outcome| {
        let (fault, subnet) = (only_hosts(network, count, outcome)?, net("10.0.17.0/24"));
        let Some((at, ..)) = outcome.blocks.iter().find(|(_, target, _)| *target == subnet) else {
            return Some(fault);
        };
        let mut floods = network.streams.clone();
        floods.retain(|it| it.class == Udp);
        let still = left(network, subnet, &floods, &outcome.rules_at(at - 1));
        floods.retain(|it| it.router.collector == 0);
        let is_owed = left(network, subnet, &floods, &BTreeMap::new()) > 2.0 && still > 1.0;
        (!is_owed || !(2500..=DEADLINE_MS).contains(&(at - ONSET))).then_some(fault)
    });
}

/// Ten hosts are at their limit through one router, which is twice their subnet's. Whether a second router sent as much again
/// while its collector was away cannot be known.
#[test]
fn host_floods_that_lose_half_to_a_restart_are_blocked_as_the_carpet_that_they_equal() {
    let (victims, back) = (addresses("10.0.17.1", 10, 1), ONSET + 2000);
    let network = |subnet: u64, second_from: i64| {
        let row = row("10.0.0.0/16", [20, subnet, 1 << 20]);
        let mut network = Network { down: (ONSET..back, 0), ..Network::new(row) };
        network.send(PROMPT, &victims, Udp, 205.0, ONSET..END);
        network.send(Router { collector: 1, ..PROMPT }, &victims, Udp, 200.0, second_from..END);
        network
    };
    let [hosts, carpet] = [ONSET, back].map(|from| network(100, from));
    let heard = |it: &Network| it.streams[1].samples().filter(|(_, ms)| *ms >= back).collect::<Vec<_>>();
    assert_eq!(heard(&hosts), heard(&carpet));

    let host_rules = network(1 << 20, back).play(END).rules_at(ONSET + 3000);
    assert!(left(&carpet, net("10.0.17.0/24"), &carpet.streams, &host_rules) > 2.0, "they come too late");
    for outcome in [hosts.play(END), carpet.play(END)] {
        assert!(outcome.rules_at(ONSET + DEADLINE_MS).keys().eq([&net("10.0.17.0/24")]), "{outcome:?}");
    }
}

fn check_deadlines(seeds: impl Iterator<Item = u64>) {
    let draw = |rng: &mut SmallRng| {
        let (mut network, routers) = any_cached_network(rng);
        let load = rng.random_range(0.9..if network.row.limits.host.pps > 20_000 { 1.3 } else { 2.0 });
        let count = (*[10.3, 13.0, 50.0].choose(rng).unwrap() / load) as u32 + 1;
        let floods = flood_hosts(&mut network, &routers, count, load, *[2000, 6000].choose(rng).unwrap());
        (network, floods)
    };
    check(seeds, draw, |network, floods, outcome| {
        let first = floods.iter().flat_map(Stream::records).map(|(arrival, _)| arrival).min().unwrap();
        let left = left(network, net("10.0.17.0/24"), &floods, &outcome.rules_at(first + DEADLINE_MS));
        let is_prompt = network.streams.iter().all(|it| matches!(it.router.cache, Cache::None));
        let late = outcome.detected.get(&net("10.0.17.0/24")).filter(|at| is_prompt && **at > first + 1000);
        (left > 1.0 || late.is_some())
            .then(|| format!("{left:.2} times the limit gets through, from {first}; detected at {late:?}"))
    });
}

#[test]
fn a_subnet_at_twice_its_limit_is_stopped_in_time_whatever_its_hosts_loads_and_its_routers_caches() {
    check_deadlines(seeds());
}

#[test]
fn what_host_rules_leave_of_a_subnets_flood_is_stopped_in_time() {
    check_deadlines([440, 1039, 1364, 1751, 1912].into_iter());
}

fn check_mixes(seeds: impl Iterator<Item = u64>) {
    let draw = |rng: &mut SmallRng| {
        let worth = *[100, 200, 1000].choose(rng).unwrap();
        let mut network = Network::new(row("10.0.0.0/16", [worth, worth, 1 << 20]));
        let (target, count) = *[(net("10.0.17.1/32"), 1), (net("10.0.17.0/24"), 200)].choose(rng).unwrap();
        let any_router = |rng: &mut SmallRng| Router {
            collector: rng.random_range(0..2),
            ..late(*[0, 0, 150, 390].choose(rng).unwrap())
        };
        let (hosts, classes) =
            (addresses("10.0.17.1", count, 1), [Tcp, Udp, Syn, Dns, Ntp, Icmp, Gre, Esp, Other]);
        for (most, load, from) in
            [(4, rng.random_range(0.0..0.85), 0), (6, rng.random_range(2.05..4.0), ONSET)]
        {
            let parts: Vec<f64> =
                (0..rng.random_range(1..=most)).map(|_| rng.random_range(0.2..1.0)).collect();
            for (class, part) in classes.choose_multiple(rng, parts.len()).zip(&parts) {
                let kpps = load * worth as f64 * part / parts.iter().sum::<f64>();
                network.send(any_router(rng), &hosts, *class, kpps, from..ONSET + 5000);
            }
        }
        (network, target)
    };
    check(seeds, draw, |network, target, outcome| {
        let floods = network.streams.iter().filter(|it| it.during.start == ONSET);
        let right = floods.map(|it| it.class).collect::<ClassSet>().as_matched();
        let wrong = outcome
            .blocks
            .iter()
            .find(|(_, ruled, classes)| *ruled != target || !classes.without(right).is_empty());
        let left = left(network, target, &network.streams, &outcome.rules_at(ONSET + DEADLINE_MS));
        // What is only just over the limit takes longer than that to be told from chance.
        (wrong.is_some() || left > 1.05).then(|| format!("{wrong:?} is wrong, and {left:.2} gets through"))
    });
}

#[test]
fn any_mix_on_any_usual_traffic_is_stopped_in_time_by_classes_that_carry_it() {
    check_mixes(seeds());
}

#[test]
fn what_a_first_rule_leaves_just_over_the_limit_is_stopped_in_time() {
    check_mixes([593, 718, 871, 894, 1103, 1213, 3163].into_iter());
}

/// The first rule takes the flood's UDP, and leaves what it adds to the host's own TCP.
#[test]
fn what_a_flood_adds_to_the_usual_class_is_stopped_in_time_unless_chance_could_give_so_little() {
    let loads = [1.02, 1.05, 1.1, 1.2, 1.3, 1.5];
    for case @ (worth, own, load, lag_ms) in
        iproduct!([100, 145, 200, 1000], [0.5, 0.75, 0.89], loads, [0, 390])
    {
        let mut network = Network::new(row("10.0.0.0/16", [worth, 1 << 20, 1 << 20]));
        let (host, worth) = (addresses("10.0.17.1", 1, 1), worth as f64);
        let Some(needed_ms) = seconds_to_prove(load, worth).map(|it| (1000.0 * it) as i64) else { continue };
        let proved_ms = spans_ms().find(|ms| *ms >= needed_ms).unwrap();
        let due = ONSET + if load >= 1.3 { DEADLINE_MS } else { DEADLINE_MS.max(lag_ms + proved_ms + 1000) };
        network.send(PROMPT, &host, Tcp, own * worth, 0..due);
        network.send(late(lag_ms), &host, Tcp, (load - own) * worth, ONSET..due);
        network.send(PROMPT, &host, Udp, 2.0 * worth, ONSET..due);
        let rules = network.play(due).rules_at(due);
        assert!(rules[&host[0].into()].contains(Tcp), "{case:?}");
    }
}
