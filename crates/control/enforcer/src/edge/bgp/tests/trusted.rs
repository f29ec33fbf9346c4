//! Trusted sources at an edge whose routers may hold any subset of its routes.

use super::*;

pub(super) fn host(number: usize) -> IpNet {
    net(&format!("10.1.{}.{}/32", number / 256, number % 256))
}

pub(super) fn is_dropped_by_any(routes: &Routes, packet: Packet) -> bool {
    routes.clone().into_iter().any(|route| Router::new(&[route].into()).verdict(packet) == Verdict::Allow(0))
}

#[test]
fn while_there_is_room_no_route_by_itself_drops_a_trusted_source() {
    for (target, trusted, stranger) in
        [("10.1.0.7", "192.0.2.53", "192.0.2.52"), ("2001:db8::7", "fd00::53", "fd00::52")]
    {
        for classes in [&[Class::Udp, Class::Syn][..], &Class::ALL] {
            let mut bench = Bench::new(3000);
            let [trusted, stranger] =
                [trusted, stranger].map(|src| Packet { src: src.parse().unwrap(), ..Packet::to(target) });
            bench.trusted.push(trusted.src.into());
            bench.put(filter(trusted.dst.into(), classes));
            assert!(!is_dropped_by_any(&bench.fit().1, trusted));
            assert_eq!(bench.router().verdict(stranger), Verdict::Allow(0));
        }
    }
}

#[test]
fn drops_that_avoid_trusted_sources_give_their_routes_to_new_floods_and_back_with_no_gap() {
    let (mut bench, trusted) = (Bench::new(150), Packet::to("10.1.0.0"));
    bench.trusted.push(trusted.src.into());
    let (mut most_safe, mut count) = (0, 0);
    for next in (1..=67).chain((1..67).rev()) {
        let held = bench.fit().1;
        if next > count {
            bench.put(filter(host(count), &[Class::Udp]));
        } else {
            bench.filters.remove(&host(next));
        }
        let (fitted, wanted) = bench.fit();
        assert_eq!((fitted.waiting.len(), fitted.needed), (0, 2 * next));
        let to_each = || (0..count.min(next)).map(|it| Packet { dst: host(it).addr(), ..trusted });
        for (router, packet) in itertools::iproduct!(&routers_between(&held, &wanted, 150), to_each()) {
            let flood = Packet { src: [203, 0, 113, 1].into(), ..packet };
            assert_eq!([packet, flood].map(|it| router.verdict(it)), [Verdict::Pass, Verdict::Allow(0)]);
        }
        if next < 8 {
            most_safe = most_safe.max(to_each().filter(|it| !is_dropped_by_any(&wanted, *it)).count());
        }
        count = next;
    }
    assert_eq!(most_safe, 3);
}

#[test]
fn drops_that_avoid_trusted_sources_still_let_the_stricter_of_any_matches_win() {
    let mut bench = Bench::new(0);
    bench.trusted.push(net("192.0.2.130/32"));
    for seed in 0..300 {
        let dice = &mut Dice(seed);
        let matches: Vec<Match> = (0..7).map(|_| dice.any_match()).collect();
        let cut = flows(&Part::all_of(matches.iter().copied()), &[]).into_iter().map(Flow::avoiding_trusted);
        let flows = [(net("10.0.0.7/32"), cut.collect())];
        let router = Router::new(&routes::flowspec(
            &flows,
            &Default::default(),
            bench.terms(),
            bench.settings.flowspec.as_ref().unwrap(),
        ));
        for packet in (0..200).map(|_| dice.any_packet()) {
            let due = packet.allowance(&matches).filter(|_| !bench.trusted[0].contains(&packet.src));
            assert_eq!(router.verdict(packet), due.map_or(Verdict::Pass, Verdict::Allow), "seed {seed}");
        }
    }
}

#[test]
fn a_rate_limit_keeps_one_route_so_that_it_lets_its_rate_through_only_once() {
    let mut bench = Bench::new(3000);
    bench.trusted.push(net("192.0.2.53/32"));
    bench.put(Filter { action: Action::RateLimit { bps: 8000 }, ..filter(host(7), &[Class::Udp]) });
    assert_eq!(bench.fit().1.len(), 2);
}

/// A block that no order can turn on a trusted host takes 32 routes, so 93 floods would fill this edge.
#[test]
fn with_no_room_a_trusted_source_costs_a_rule_one_route_which_is_announced_before_its_block_and_withdrawn_after()
 {
    let (mut bench, packet) = (Bench::new(3000), Packet::to("10.1.3.7"));
    bench.trusted.push(packet.src.into());
    for number in 0..1000 {
        bench.put(filter(host(number), &[Class::Udp]));
    }
    let (fitted, routes) = bench.fit();
    assert_eq!((fitted.needed, fitted.waiting.len()), (2000, 0));
    assert_eq!(remainder(net("0.0.0.0/0"), &bench.trusted).len(), 32);

    let routes = routes.into_iter().filter(|(_, route)| route.destination.contains(&packet.dst)).collect();
    for (held, wanted) in [(&Routes::new(), &routes), (&routes, &Routes::new())] {
        for router in routers_between(held, wanted, 2) {
            assert_eq!(router.verdict(packet), Verdict::Pass);
        }
    }
    let flood = Packet { src: [203, 0, 113, 1].into(), ..packet };
    assert_eq!(Router::new(&routes).verdict(flood), Verdict::Allow(0));
}

#[test]
fn a_trusted_source_passes_any_nest_of_redirects_and_rate_limits_and_changes_nothing_for_others() {
    for seed in 0..100 {
        let mut bench = any_nest(seed, [150, 3000][seed as usize % 2]);
        let before = bench.router();
        bench.trusted.push(Packet::to("10.0.0.0").src.into());
        let after = bench.router();
        for trusted in packets() {
            let other = Packet { src: [203, 0, 113, 1].into(), ..trusted };
            assert_eq!(
                [trusted, other].map(|it| after.verdict(it)),
                [Verdict::Pass, before.verdict(other)],
                "seed {seed}"
            );
        }
    }
}
