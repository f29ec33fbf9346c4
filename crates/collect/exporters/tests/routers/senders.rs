//! Routers behind NAT and replicators, and routers that move.

use std::collections::BTreeMap;
use std::net::IpAddr;

use floodwall_exporters::{Router as RouterSettings, Settings};
use floodwall_flow::Format;

use crate::rig::{FLOW_FORMATS, FORMATS, Rig, Router, noise};

const TEMPLATED: [Format; 2] = [Format::NetflowV9, Format::Ipfix];

/// A second router at the first one's address.
fn neighbour(format: Format, port: u16, sequence: u32) -> Router {
    let mut other = Router::new(format);
    other.source.set_port(port);
    (other.head.sequence, other.uptime, other.input) = (sequence, 800_000_000, 2);
    other
}

fn announce(router: &mut Router, rate: Option<u32>) {
    (router.head.rate, router.head.options) = (0, rate.map(|rate| (rate, 0)));
}

fn names(rig: &Rig) -> Vec<String> {
    rig.exporters.health().iter().map(|health| health.address.to_string()).collect()
}

#[test]
fn a_router_never_borrows_the_rate_of_another_at_its_address_or_its_socket() {
    for format in TEMPLATED {
        for port in [4000, 4001] {
            let mut rig = Rig::with(format, |router| announce(router, Some(4000)));
            let mut other = neighbour(format, port, 55_000_000);
            announce(&mut other, None);
            rig.run_to(3_000).routers.push(other);
            announce(&mut rig.run_to(9_000).routers[1], Some(100));
            rig.run_to(20_000).assert_sound();
            rig.assert_complete(9..17);
            let is_others = |number| rig.routers[1].exported.iter().any(|(own, _)| *own as usize == number);
            assert!(
                rig.counted
                    .iter()
                    .all(|counted| counted.rate == if is_others(counted.number) { 100 } else { 4000 })
            );
        }
    }
}

#[test]
fn routers_behind_one_socket_are_told_apart_by_their_sequences_or_their_uptimes() {
    let far = FORMATS.map(|format| (format, 55_000_000));
    for (format, sequence) in far.into_iter().chain([
        (Format::NetflowV5, 1000),
        (Format::NetflowV9, 1000),
        (Format::NetflowV9, 1003),
    ]) {
        let mut rig = Rig::new([Router::new(format), neighbour(format, 4000, sequence)]);
        rig.run_to(20_000).assert_sound();
        rig.assert_undisturbed(6..17);
        assert!(rig.counted.iter().all(|counted| counted.is_evidence || counted.at < 2_000), "{format:?}");
    }
}

#[test]
fn routers_that_were_started_together_behind_one_socket_are_told_apart() {
    for (format, later, period) in [Format::NetflowV5, Format::NetflowV9]
        .into_iter()
        .flat_map(|it| [(it, 2_000, 20), (it, 2_000, 500), (it, 2_900, 500)])
    {
        let (mut first, mut second) = (Router::new(format), neighbour(format, 4000, 1000));
        (first.period, second.period, second.uptime) = (period, period, first.uptime - later);
        let mut rig = Rig::new([first, second]);
        rig.run_to(40_000).assert_complete(25..35);
        assert!(
            rig.counted.iter().all(|it| it.is_evidence || it.at < 20_000),
            "{format:?}, {later}, {period}"
        );
    }
}

#[test]
fn two_sequences_that_lie_close_are_told_apart_within_seconds() {
    let mut rig = Rig::new([Router::new(Format::Ipfix), neighbour(Format::Ipfix, 4000, 5_000)]);
    rig.run_to(30_000).assert_sound();
    rig.assert_undisturbed(10..27);
}

#[test]
fn two_routers_in_one_socket_keep_their_own_rates_though_their_numbers_are_near() {
    let mut rig = Rig::new([Router::new(Format::Ipfix), neighbour(Format::Ipfix, 4000, 1_100)]);
    announce(&mut rig.routers[0], Some(4000));
    announce(&mut rig.routers[1], Some(100));
    rig.run_to(20_000).assert_undisturbed(8..16);
    let at = |rate| rig.counted.iter().filter(|it| it.at >= 5_000 && it.rate == rate).count();
    assert!(at(100) > 0 && at(100).abs_diff(at(4000)) <= 10, "{} and {}", at(100), at(4000));
    let is_denser = |number| rig.routers[1].exported.iter().any(|(own, _)| *own as usize == number);
    for flow in rig.counted.iter().filter(|flow| flow.at >= 500) {
        let own = if is_denser(flow.number) { 100 } else { 4000 };
        assert!(flow.rate <= own, "a record at {} has too high a rate", flow.at);
        assert!(flow.rate == own || !rig.reasons(flow.end / 1_000).is_empty(), "low at {}", flow.at);
    }
}

#[test]
fn datagrams_that_are_overtaken_when_a_path_gets_quicker_are_no_second_router() {
    for quicker in [40, 60, 90] {
        let mut rig = Rig::with(Format::Ipfix, |router| router.period = 5);
        rig.network(move |sent| vec![if sent > 8_000 && sent % 4_000 < 2_500 { 1 + quicker } else { 1 }]);
        rig.run_to(24_000).assert_undisturbed(8..20);
        assert!(rig.counted.iter().all(|flow| flow.is_evidence || flow.at < 5_000));
    }
}

/// Routers behind one socket whose numbers are near. The first samples one in 4,000, and the others one in 100.
fn three_behind_one_socket() -> Rig {
    let others = [1_100, 1_200].map(|first| neighbour(Format::Ipfix, 4000, first));
    let mut rig = Rig::new([Router::new(Format::Ipfix)].into_iter().chain(others));
    rig.routers.iter_mut().for_each(|router| announce(router, Some(100)));
    announce(&mut rig.routers[0], Some(4000));
    rig
}

#[test]
fn three_routers_with_near_numbers_each_get_their_own_rate() {
    let mut rig = three_behind_one_socket();
    rig.run_to(20_000);
    let sparse: std::collections::BTreeSet<_> =
        rig.routers[0].exported.iter().map(|(own, _)| *own as usize).collect();
    for counted in rig.counted.iter().filter(|counted| counted.at >= 500) {
        let is_sparse = sparse.contains(&counted.number);
        assert!(counted.rate == 100 || is_sparse, "at {}", counted.at);
        assert!(counted.rate == 4000 || !is_sparse || counted.at < 10_000, "at {}", counted.at);
    }
}

#[test]
fn routers_that_cannot_be_told_apart_get_the_lower_rate_and_a_fault() {
    let mut rig = three_behind_one_socket();
    rig.routers.iter_mut().for_each(|router| router.renumber = Box::new(|_, _| 0));
    rig.run_to(20_000).assert_partial(5..16, "sampling rate changed");
    assert!(rig.counted.iter().all(|counted| counted.rate == 100 || counted.at < 500));
    assert!(rig.health().faults[0].contains("two routers"));
}

#[test]
fn a_router_that_moves_keeps_its_templates_rates_and_settings_and_is_not_awaited_where_it_was() {
    for format in FORMATS {
        for (source, outage) in
            [("127.0.0.2:5000", 0), ("127.0.0.2:5000", 300), ("127.0.0.9:4000", 0), ("127.0.0.9:1", 3_000)]
        {
            let mut rig =
                Rig::with(format, |router| (router.head.options, router.head.agent) = (Some((1000, 0)), 100));
            rig.configure(|router| router.sampling_rate = 7.try_into().ok());
            rig.network(move |sent| if (10_000..10_000 + outage).contains(&sent) { vec![] } else { vec![1] });
            let router = rig.run_to(10_000).router();
            (router.source, router.head.template, router.head.options) =
                (source.parse().unwrap(), false, None);
            rig.run_to(30_000).assert_sound();
            rig.assert_undisturbed(19..27);
            assert_eq!(names(&rig), [source.split(':').next().unwrap()], "{format:?}");
            assert_eq!((rig.counted.last().unwrap().rate, rig.health().counters.unknown_templates), (7, 0));
            assert!(!rig.reasons(10 + outage / 1000).contains(&"unknown template"), "{format:?} {source}");
            assert!(rig.counted.len() + outage as usize / 5 + 10 >= rig.truth.len(), "{format:?} {source}");
        }
    }
}

#[test]
fn a_router_that_only_has_another_ones_numbers_has_not_moved() {
    for format in TEMPLATED {
        let mut rig = Rig::with(format, |router| announce(router, Some(4000)));
        let mut twin = Router::new(format);
        (twin.source, twin.head.sequence) =
            ("127.0.0.9:4000".parse().unwrap(), rig.run_to(10_000).router().head.sequence + 8);
        announce(&mut twin, None);
        rig.routers.push(twin);
        rig.run_to(20_000).assert_partial(11..16, "unknown sampling rate");
        assert_eq!(names(&rig).len(), 2);
    }
}

#[test]
fn a_router_that_restarts_keeps_its_rate_until_it_announces_one() {
    for format in TEMPLATED {
        let mut rig = Rig::with(format, |router| {
            announce(router, Some(4000));
            router.head.sequence = 9_000_000;
        });
        let router = rig.run_to(10_500).router();
        router.forget_cache();
        (router.head.sequence, router.uptime, router.head.options) = (0, -10_000, None);
        rig.run_to(25_000).assert_undisturbed(16..22);
        assert_eq!((rig.counted.last().unwrap().rate, rig.health().counters.restarts), (4000, 1));
    }
}

#[test]
fn a_step_of_the_uptime_among_reordered_datagrams_makes_no_second_router() {
    for format in FLOW_FORMATS {
        let mut rig = Rig::with(format, |_| ());
        rig.network(|sent| vec![if sent / 20 % 3 == 0 { 400 } else { 1 }]);
        rig.run_to(10_500).router().uptime += 60_000;
        rig.run_to(30_000).assert_complete(20..27);
    }
}

#[test]
fn sflow_agents_behind_one_socket_go_by_their_own_addresses_and_settings() {
    let mut rig = Rig::new([Router::new(Format::Sflow), neighbour(Format::Sflow, 4000, 1000)]);
    (rig.routers[0].head.agent, rig.routers[1].head.agent) = (19, 20);
    rig.run_to(10_000).assert_undisturbed(5..7);
    assert_eq!(names(&rig), ["127.0.0.21", "127.0.0.22"]);

    let second = IpAddr::from([127, 0, 0, 22]);
    let routers = vec![RouterSettings { sampling_rate: 7.try_into().ok(), ..RouterSettings::new(second) }];
    rig.exporters.set_settings(Settings { routers: routers.into(), ..Settings::default() });
    let health = rig.run_to(80_000).exporters.health();
    assert_eq!([&health[0].sampling_rates[..], &health[1].sampling_rates[..]], [[1000], [7]]);

    rig.routers[1].sending = false;
    rig.run_to(90_000).assert_partial(81..86, "silent");
    assert_eq!(rig.verdicts[&85][0].1[0].exporter, Some(second));
}

/// Up to five routers at one address join at random moments, on a path that loses, repeats and reorders datagrams.
/// Each announces its own rate some seconds after it starts, and one moves.
#[test]
fn no_mix_of_routers_at_one_address_scales_a_record_by_another_routers_rate() {
    for seed in 0..std::env::var("SEEDS").map_or(40, |seeds| seeds.parse().unwrap()) {
        let draw = |what: i64, below: i64| noise(seed * 1_000 + what, below);
        let (format, count) = (TEMPLATED[seed as usize % 2], 2 + draw(0, 4));
        let mut rig = Rig::new([]);
        let loss = [0, 2, 30][draw(1, 3) as usize];
        let mut sent = seed << 32;
        rig.network(move |_| {
            sent += 1;
            match noise(sent, 100) {
                chance if chance < loss => vec![],
                95 => vec![1, 200],
                96.. => vec![noise(!sent, 300)],
                _ => vec![1],
            }
        });
        for second in 1..20 {
            rig.run_to(second * 1_000 + draw(second + 500, 900));
            if second <= count {
                let mut router =
                    neighbour(format, 4000 + draw(second + 10, 2) as u16, draw(second + 20, 1 << 32) as u32);
                router.uptime = draw(second + 30, 1 << 32);
                announce(&mut router, None);
                rig.routers.push(router);
            }
            for (router, nth) in
                rig.routers.iter_mut().zip(1..).filter(|(_, nth)| second >= nth + draw(nth + 40, 8))
            {
                announce(router, Some(100 * nth as u32));
            }
            if second == 12 {
                rig.router().source =
                    ["127.0.0.2:4001", "127.0.0.2:9", "127.0.0.3:4000"][draw(2, 3) as usize].parse().unwrap();
            }
        }
        rig.assert_never_silently_wrong(50);
        let owners = rig.routers.iter().zip(1..).flat_map(|(router, nth)| {
            router.exported.iter().map(move |(number, _)| (*number as usize, 100 * nth))
        });
        let rates: BTreeMap<_, _> = owners.collect();
        assert!(rig.counted.iter().all(|counted| counted.rate == rates[&counted.number]), "seed {seed}");
        assert!(rig.counted.len() * 100 >= rig.truth.len() * (95 - loss as usize), "seed {seed}");
        if loss == 0 {
            assert_eq!(rig.run_to(30_000).reasons(25), [""; 0], "seed {seed}");
        }
    }
}
