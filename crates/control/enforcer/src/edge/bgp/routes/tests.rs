use std::sync::Arc;

use floodwall_model::{Class, Escalation, Limits, Plan, Policy, Protocol, Row, Threshold};
use xxhash_rust::xxh3::xxh3_64;

use super::*;
use crate::edge::room::Room;
use crate::wanted::Budget;

const BUDGET: usize = 12;

/// A filter inside one /27, which spares a never-block address.
fn any_filter(seed: u64) -> Filter {
    let dice = xxh3_64(&seed.to_le_bytes()).to_le_bytes().map(usize::from);
    let address = Ipv4Addr::new(10, 0, 0, dice[0] as u8 & 0x1e).into();
    let target = IpNet::new_assert(address, [27, 28, 30, 32, 32, 32][dice[1] % 6]).trunc();
    let kinds = [Class::Udp, Class::Ntp, Class::Dns, Class::Syn, Class::Gre, Class::Icmp];
    let classes = ClassSet::from_iter([kinds[dice[2] % 6], kinds[dice[3] % 6]]).as_matched();
    let never: IpNet = "10.0.0.5/32".parse().unwrap();
    Filter {
        rule_id: seed.to_string().into(),
        target,
        classes: if dice[4] < 30 { ClassSet::ALL } else { classes },
        except: target.contains(&never).then_some(never).into_iter().collect(),
        action: if dice[5] < 90 { Action::RateLimit { bps: 8000 << (dice[7] % 3) } } else { Action::Drop },
        mitigation: if dice[6] < 60 { Mitigation::Divert } else { Mitigation::Filter },
    }
}

/// An edge that redirects, and a customer with one inner row that has not opted in.
fn redirecting() -> (Bgp, Guard) {
    let rows =
        [("10.0.0.0/27", Threshold::Always), ("10.0.0.16/29", Threshold::Never)].map(|(prefix, divert)| {
            Row {
                customer: "acme".into(),
                prefix: prefix.parse().unwrap(),
                limits: Limits::NONE,
                action: Action::Drop,
                alert_only: false,
                escalation: Escalation { divert, ..Escalation::NONE },
            }
        });
    let (customers, policy) = (rows.to_vec().into(), Policy::default());
    let plan = Plan { version: 1, from: 0, customers, shards: 1, members: Vec::new(), policy };
    (toml::from_str("api = '127.0.0.1:1'\nflowspec.redirect = '64500:1'").unwrap(), Guard::new(&plan))
}

/// The routes that are counted for a redirected host, and those that are sent.
fn counted_and_sent(classes: &[Class], is_withheld: bool, budget: usize) -> (usize, usize) {
    let (settings, guard) = redirecting();
    let terms = Terms { trusted: &[], guard: &guard, budget, prune: true };
    let (target, classes) = ("10.0.0.7/32".parse().unwrap(), classes.iter().copied().collect());
    let filter =
        Filter { target, classes, except: Vec::new(), mitigation: Mitigation::Divert, ..any_filter(0) };
    let counted = flowspec_count(&filter, &Filters::new(), terms, settings.flowspec.as_ref().unwrap());
    let withheld = is_withheld.then(|| Key::to(target)).into_iter().collect();
    (counted, routes(&[(target, Arc::new(filter))].into(), terms, &settings, &withheld).len())
}

#[test]
fn a_redirect_takes_the_places_of_its_filter_and_no_more() {
    assert_eq!(counted_and_sent(&[Class::Ntp], false, BUDGET), (1, 1));
    assert_eq!(counted_and_sent(&[Class::Ntp, Class::Syn], false, BUDGET), (2, 1));
}

#[test]
fn a_redirect_that_is_not_advertised_takes_only_a_place_that_is_free() {
    assert_eq!([1, 2].map(|budget| counted_and_sent(&[Class::Ntp], true, budget)), [(1, 1), (1, 2)]);
}

#[test]
fn the_other_familys_icmp_takes_only_a_place_that_is_free() {
    assert_eq!([1, 2, 3].map(|budget| counted_and_sent(&[Class::Icmp], true, budget).1), [1, 2, 3]);
}

/// The route that a router finds first for an address, of those for all its traffic or for its UDP.
fn first_match(routes: &Routes, address: IpNet, is_udp: bool) -> Option<&Route> {
    let udp = |net| nlri::matching(net, Protocol::Udp.classes(), false).remove(0).1;
    let keys = |net| is_udp.then(|| udp(net)).into_iter().chain([Key::to(net)]);
    std::iter::successors(Some(address), IpNet::supernet).flat_map(keys).find_map(|key| routes.get(&key))
}

#[test]
fn a_wide_diversion_only_filters_an_inner_row_that_has_not_opted_in() {
    let (mut settings, guard) = redirecting();
    settings.divert =
        Some(toml::from_str("next_hop_v4 = '192.0.2.77'\nnext_hop_v6 = '100::7'\ncommunities = []").unwrap());
    let terms = Terms { trusted: &[], guard: &guard, budget: BUDGET, prune: true };
    let net = |text: &str| text.parse::<IpNet>().unwrap();
    let filter = Filter {
        target: net("10.0.0.0/27"),
        classes: Protocol::Udp.classes(),
        except: vec![net("10.0.0.21/32")],
        action: Action::Drop,
        mitigation: Mitigation::Divert,
        ..any_filter(0)
    };
    let routes = routes(&[(filter.target, Arc::new(filter))].into(), terms, &settings, &BTreeSet::new());
    let unicast = routes.keys().filter(|key| key.safi == nlri::UNICAST).filter_map(Key::destination);
    assert_eq!(BTreeSet::from_iter(unicast), ["10.0.0.0/28", "10.0.0.24/29"].map(net).into());

    let action = |address, is_udp| {
        let route = first_match(&routes, net(address), is_udp).unwrap();
        route.attributes.iter().find(|it| attributes::is_action(it)).cloned()
    };
    let redirect = settings.redirect().map(attributes::redirect);
    let drop = Some(attributes::traffic_rate(Action::Drop));
    assert_eq!(
        ["10.0.0.1/32", "10.0.0.17/32", "10.0.0.21/32"].map(|it| [action(it, true), action(it, false)]),
        [[redirect.clone(), redirect], [drop, None], [None, None]]
    );
}

#[test]
fn a_rate_limit_hides_no_wider_one_that_is_stricter() {
    let (settings, guard) = redirecting();
    let terms = Terms { trusted: &[], guard: &guard, budget: BUDGET, prune: true };
    let (host, udp) = ("10.0.0.7/32".parse().unwrap(), Protocol::Udp.classes());
    let limit = |bps| Action::RateLimit { bps };
    let at_host = |nest: &[(ClassSet, Action)]| {
        let filters = nest.iter().zip((0..=32).rev()).map(|(&(classes, action), length)| {
            let (target, mitigation) =
                (IpNet::new_assert([10, 0, 0, 7].into(), length).trunc(), Mitigation::Filter);
            (
                target,
                Arc::new(Filter { target, classes, action, mitigation, except: Vec::new(), ..any_filter(0) }),
            )
        });
        let routes = routes(&filters.collect(), terms, &settings, &BTreeSet::new());
        let own = routes.into_iter().filter(|(key, _)| key.destination() == Some(host));
        own.map(|(_, mut route)| route.attributes.pop().unwrap()).collect::<Vec<_>>()
    };
    for (nest, action) in [
        (&[(udp, limit(800)), (udp, limit(80))][..], limit(80)),
        (&[(udp, limit(80)), (udp, limit(800))], limit(80)),
        (&[(ClassSet::ALL, limit(800)), (ClassSet::ALL, limit(8)), (ClassSet::ALL, limit(80))], limit(8)),
        (&[(udp, limit(800)), (Class::Ntp.into(), limit(80)), (udp, Action::Drop)], Action::Drop),
    ] {
        assert_eq!(at_host(nest), [attributes::traffic_rate(action)], "{nest:?}");
    }
}

#[test]
fn however_filters_nest_their_routes_fit_and_a_new_one_displaces_none() {
    let (settings, guard) = redirecting();
    let terms = Terms { trusted: &[], guard: &guard, budget: BUDGET, prune: true };
    let room = Room {
        budget: Budget { ordinary: BUDGET, all: BUDGET },
        large: &BTreeSet::new(),
        routes: |filter: &Filter, beside: &Filters| {
            flowspec_count(filter, beside, terms, settings.flowspec.as_ref().unwrap())
        },
    };
    for run in 0..300 {
        let (mut wanted, mut held) = (Filters::new(), Filters::new());
        for seed in run * 20..(run + 1) * 20 {
            let filter = any_filter(seed);
            let is_new = wanted.insert(filter.target, Arc::new(filter)).is_none();
            let next = room.fit(&wanted, &held);
            assert!(routes(&next, terms, &settings, &BTreeSet::new()).len() <= BUDGET, "seed {seed}");
            assert!(!is_new || held.keys().all(|target| next.contains_key(target)), "seed {seed}");
            held = next;
        }
    }
}

#[test]
fn however_filters_and_diversions_nest_traffic_meets_the_strictest_filter() {
    let (settings, guard) = redirecting();
    let terms = Terms { trusted: &[], guard: &guard, budget: 1000, prune: true };
    let net = |text: &str| text.parse::<IpNet>().unwrap();
    let (row, host) = (net("10.0.0.16/29"), net("10.0.0.17/32"));
    let nest = [net("10.0.0.0/27"), net("10.0.0.16/28"), row, net("10.0.0.16/30"), host];
    for run in 0..3000 {
        let filter = |(target, seed): (IpNet, u64)| {
            let is_diverted = !row.contains(&target) && xxh3_64(&seed.to_be_bytes()).is_multiple_of(2);
            let mitigation = if is_diverted { Mitigation::Divert } else { Mitigation::Filter };
            (target, Arc::new(Filter { target, mitigation, except: Vec::new(), ..any_filter(seed) }))
        };
        let chosen = nest.into_iter().zip(run * 5..).enumerate().filter(|(at, _)| run >> at & 1 == 1);
        let filters: Filters = chosen.map(|(_, it)| filter(it)).collect();
        let routes = routes(&filters, terms, &settings, &BTreeSet::new());
        for class in [Class::Udp, Class::Ntp, Class::Dns, Class::Syn, Class::Tcp, Class::Gre] {
            // A router tries the longest destination first, and there the route that names the most.
            let matches = routes.iter().filter_map(|(key, route)| {
                let to = key.destination().filter(|to| to.contains(&host))?;
                let classes = key.classes(to, false);
                let rank = (
                    Reverse(to.prefix_len()),
                    classes.signatures().all(|it| it != class),
                    classes == ClassSet::ALL,
                );
                classes.contains(class).then_some((rank, route))
            });
            let first = matches.min_by_key(|(rank, _)| *rank).map(|(_, route)| route);
            let action = first.and_then(|it| it.attributes.iter().find(|it| attributes::is_action(it)));
            let strictest =
                filters.values().filter(|it| it.classes.contains(class)).min_by_key(|it| allowance(it));
            let due = strictest.map(|it| attributes::traffic_rate(it.action));
            assert_eq!(action, due.as_ref(), "run {run}, {class:?}: {filters:?}");
        }
    }
}

#[test]
#[should_panic(expected = "no route matches")]
fn known_issue_icmp_routes_at_a_full_edge_match_all_that_counts_as_icmp() {
    let (settings, guard) = redirecting();
    let (target, classes) = ("10.0.0.7/32".parse().unwrap(), Class::Icmp.into());
    let filter =
        Filter { target, classes, except: Vec::new(), mitigation: Mitigation::Filter, ..any_filter(0) };
    let terms = Terms { trusted: &[], guard: &guard, budget: BUDGET, prune: true };
    let budget = flowspec_count(&filter, &Filters::new(), terms, settings.flowspec.as_ref().unwrap());
    let routes =
        routes(&[(target, Arc::new(filter))].into(), Terms { budget, ..terms }, &settings, &BTreeSet::new());
    assert!(routes.contains_key(&nlri::misplaced_icmp(target, classes).unwrap()), "no route matches");
}

/// An IPv4 rule's routes for `icmp` at an edge with room and `single_protocols`, and the route for protocol 58.
fn icmp_routes_with_single_protocols() -> (Vec<Key>, Key) {
    let (mut settings, guard) = redirecting();
    settings.flowspec.as_mut().unwrap().single_protocols = true;
    let (target, classes) = ("10.0.0.7/32".parse().unwrap(), Class::Icmp.into());
    let filter =
        Filter { target, classes, except: Vec::new(), mitigation: Mitigation::Filter, ..any_filter(0) };
    let terms = Terms { trusted: &[], guard: &guard, budget: BUDGET, prune: true };
    let routes = routes(&[(target, Arc::new(filter))].into(), terms, &settings, &BTreeSet::new());
    (routes.into_keys().collect(), nlri::misplaced_icmp(target, classes).unwrap())
}

#[test]
fn with_single_protocols_icmp_has_only_its_own_familys_route() {
    let (_, own) = nlri::matching("10.0.0.7/32".parse().unwrap(), Class::Icmp.into(), true).remove(0);
    assert_eq!(icmp_routes_with_single_protocols().0, [own]);
}

/// Nokia SR OS is not sent the route that this would take.
#[test]
#[should_panic(expected = "no route matches")]
fn known_issue_icmp_routes_with_single_protocols_match_all_that_counts_as_icmp() {
    let (routes, misplaced) = icmp_routes_with_single_protocols();
    assert!(routes.contains(&misplaced), "no route matches");
}
