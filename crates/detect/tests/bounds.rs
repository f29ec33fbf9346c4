//! The sketch against exact counting, under any split among collectors and any order of blocks.

mod common;

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use common::*;
use floodwall_detect::Traffic;
use floodwall_model::{Class, Count, Protocol, subnet_of};
use floodwall_sketch::{By, Sample, Scope, Sketcher, Summary};
use ipnet::IpNet;
use proptest::prelude::{Just, ProptestConfig, prop_oneof, proptest};
use rand::prelude::*;

type Truth = BTreeMap<(IpAddr, Protocol), Count>;

fn random_sample(rng: &mut StdRng, skew: f64) -> Sample {
    let rank = (rng.random::<f64>().powf(skew) * 6000.0) as u32 * 7919 % 6000;
    let dst = match rank % 5 {
        0 => Ipv6Addr::from_bits(0x2001_0db8 << 96 | u128::from(rank % 7) << 80 | u128::from(rank)).into(),
        _ => Ipv4Addr::from_bits(0x0a01_0000 + rank).into(),
    };
    let packets = if rng.random_ratio(1, 50) { rng.random_range(0..400) } else { 1 };
    let sample = sample(dst, *Class::ALL.choose(rng).unwrap(), START.plus_ms(rng.random_range(0..1000)));
    let rate = *[1, 1000, 1000, 1000, 4096].choose(rng).unwrap();
    Sample {
        packets,
        bytes: packets * rng.random_range(40..1500),
        rate,
        treatment: if rng.random_ratio(1, 20) {
            floodwall_sketch::Treatment::Trusted
        } else {
            floodwall_sketch::Treatment::Evidence
        },
        protocol_unknown: false,
        ..sample
    }
}

/// One second through collectors and two shards, compacted at random moments.
fn window(rng: &mut StdRng, limit: u64, records: usize, truth: &mut Truth) -> Summary {
    let prefixes = ["10.1.0.0/16", "10.1.2.128/25", "10.1.2.130/32", "10.1.8.0/22", "2001:db8::/32"];
    let collectors = rng.random_range(1..5);
    let plans =
        plans(prefixes.map(|prefix| row(prefix, [limit, limit * 10, limit * 1000])).into(), collectors, 2);
    let mut sketchers: Vec<_> = (0..collectors).map(|_| Sketcher::new(plans.clone())).collect();
    let (mut blocks, skew) = (Vec::new(), rng.random_range(1.0..8.0));
    for _ in 0..records {
        let sample = random_sample(rng, skew);
        let scaled = |amount| amount * u64::from(sample.rate);
        *truth.entry((sample.dst, sample.class.protocol())).or_default() +=
            Count { records: 1, packets: scaled(sample.packets), bytes: scaled(sample.bytes) };
        let sketcher = sketchers.choose_mut(rng).unwrap();
        sketcher.add(&sample);
        if rng.random_ratio(1, 300) {
            blocks.extend(sketcher.take(0));
        }
    }
    blocks.extend(sketchers.iter_mut().flat_map(|sketcher| sketcher.take(START.epoch())));
    blocks.shuffle(rng);
    let mut shards = [Traffic::new(plans.clone()), Traffic::new(plans)];
    for (shard, block) in blocks {
        let traffic = &mut shards[usize::from(shard)];
        traffic.merge(&block, 0, START).unwrap();
        if rng.random_ratio(1, 100) {
            traffic.settle(START.epoch());
            tidy(traffic, START.plus_ms(60_000));
        } else if rng.random_ratio(1, 200) {
            let copy = traffic.snapshot(START.epoch()).frozen().clone();
            traffic.restore(START.epoch(), copy);
        }
    }
    Summary::sum(
        shards.map(|mut traffic| Summary::decode(&traffic.snapshot(START.epoch()).summary()).unwrap()),
    )
}

fn check(summary: &Summary, truth: &Truth) {
    let total: Count = truth.values().copied().sum();
    assert_eq!(summary.total(), total);
    for protocol in [None, Some(Protocol::Udp), Some(Protocol::Gre)] {
        let mut hosts = BTreeMap::<IpAddr, Count>::new();
        let mut subnets = BTreeMap::<String, Count>::new();
        for ((host, _), count) in
            truth.iter().filter(|((_, each), _)| protocol.is_none_or(|only| only == *each))
        {
            *hosts.entry(*host).or_default() += *count;
            *subnets.entry(subnet_of(*host).to_string()).or_default() += *count;
        }
        let rows = |by| {
            summary.breakdown(by, protocol, &Scope::All, usize::MAX).0.into_iter().collect::<BTreeMap<_, _>>()
        };
        assert_eq!(rows(By::Subnet), subnets);
        let (listed, slack) = (rows(By::Host), total.map(|amount| amount / 1000));
        for (host, exact) in &hosts {
            let shown = summary.count((*host).into(), protocol).unwrap();
            assert!(exact.within(shown) && shown.within(*exact + slack), "{host}: {shown:?} for {exact:?}");
            assert!(
                exact.packets <= slack.packets || listed.get(&host.to_string()) == Some(&shown),
                "{host}"
            );
        }
        for target in
            ["10.1.2.128/25", "10.1.2.0/24", "10.1.0.0/20", "10.1.2.128/30", "10.1.3.64/26", "2001:db8::/64"]
        {
            let target: IpNet = target.parse().unwrap();
            let exact: Count =
                hosts.iter().filter(|(host, _)| target.contains(*host)).map(|(_, count)| *count).sum();
            match summary.count(target, protocol) {
                Some(shown) => assert!(exact.within(shown) && shown.within(exact + slack), "{target}"),
                None => assert!(target.prefix_len() > 25, "{target}"),
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn every_count_of_a_window_and_of_a_minute_is_within_the_bound(
        seed: u64,
        limit in prop_oneof![Just(100u64), Just(10_000), Just(10_000_000)],
        records in prop_oneof![1..2000usize, 20_000..60_000usize],
    ) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut truth = Truth::new();
        let first = window(rng, limit, records, &mut truth);
        check(&first, &truth);
        let second = window(rng, limit, records, &mut truth);
        let minute = Summary::sum([first.clone(), second.clone()]).for_archive();
        check(&Summary::decode(&minute.encode()).unwrap(), &truth);
    }
}

#[test]
fn a_spray_over_more_subnets_than_are_kept_is_folded_and_its_heavy_host_stays_bounded() {
    let plans = plans(vec![row("2001:d00::/24", [100, 1000, 10_000])], 1, 1);
    let (mut sketcher, mut traffic) = (Sketcher::new(plans.clone()), Traffic::new(plans));
    let address = |site: u128| IpAddr::from(Ipv6Addr::from_bits(0x2001_0d00 << 96 | site << 80 | 1));
    (0..100_000).chain([77; 499]).for_each(|site| sketcher.add(&sample(address(site), Class::Udp, START)));
    for (_, block) in sketcher.take(START.epoch()) {
        traffic.merge(&block, 0, START).unwrap();
    }
    let encoded = traffic.snapshot(START.epoch()).summary();
    assert!(encoded.len() < 1000);
    let summary = Summary::decode(&encoded).unwrap();
    let records = |target| summary.count(target, None).unwrap().records;
    assert!((500..=600).contains(&records(address(77).into())));
    assert!((1..=100).contains(&records(subnet_of(address(78)))));
    assert_eq!(records("2001:d00::/24".parse().unwrap()), 100_499);
}

#[test]
fn an_old_window_that_resends_keep_coming_to_is_compacted_once_when_they_stop() {
    let plans = plans(vec![row("10.0.0.0/16", [100, 1000, 10_000])], 1, 1);
    let (mut traffic, mut sketcher) =
        (floodwall_detect::Traffic::new(plans.clone()), floodwall_sketch::Sketcher::new(plans));
    let mut compactions = 0;
    for tick in 0..100 {
        let now = START.plus_ms(30_000 + 100 * tick);
        traffic.poll_crossings(now, now);
        if tick == 0 || (20..70).contains(&tick) {
            sketcher.add(&sample([10, 0, 0, 1].into(), Class::Udp, START));
            for (_, block) in sketcher.take(START.epoch()) {
                traffic.merge(&block, 0, START).unwrap();
            }
        }
        traffic.settle(START.epoch());
        compactions += traffic.tidy(now).map(|snapshot| snapshot.summary()).iter().count();
    }
    assert_eq!((compactions, traffic.total(START.epoch()).records), (2, 51));
}
