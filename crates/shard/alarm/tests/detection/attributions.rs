//! What a collector tells of the routers that bring a ruled target's traffic.

use std::collections::BTreeMap;
use std::net::IpAddr;

use floodwall_alarm::Forwarder;
use floodwall_model::Class::{Tcp, Udp};
use floodwall_model::{Class, ClassSet, Filter, Instant, Time};
use floodwall_wire::alarm::Watch;
use ipnet::IpNet;

use crate::rig::*;

/// By target and router, the samples that are attributed. Each host has one of each class from each of two routers in every
/// tick of the first half second. Rules and watches come at so many milliseconds.
fn attributed(
    hosts: &[&str],
    rules: &[(i64, &str, ClassSet)],
    watches: &[(i64, &str)],
) -> Vec<(String, [u64; 2])> {
    let rows = vec![row("10.1.0.0/16", [100, 1000, 20_000]), row("10.1.2.128/25", [100, 1000, 20_000])];
    let mut forwarder = Forwarder::new(Shard::new(rows).plans, 1, START);
    let (routers, mut sums) =
        ([1, 2].map(|last| IpAddr::from([192, 0, 2, last])), BTreeMap::<_, [u64; 2]>::new());
    for ms in (0..6000).step_by(50) {
        let now = START.plus_ms(ms);
        for (_, prefix) in watches.iter().filter(|(at, _)| *at == ms) {
            let start = vec![(prefix.parse().unwrap(), Time(i64::MAX))];
            forwarder.handle_watch(&"a".into(), &Watch { start, ..Watch::default() });
        }
        for (source, router) in (0..).zip(routers).filter(|_| ms < 500) {
            forwarder.set_exporter(router);
            forwarder.begin(source, now, now);
            for (host, class) in itertools::iproduct!(hosts, [Tcp, Udp]) {
                forwarder.add(&sample(host.parse().unwrap(), class, now));
            }
        }
        for (_, target, classes) in rules.iter().filter(|(at, ..)| *at == ms) {
            let target: IpNet = target.parse().unwrap();
            let filter = Filter { classes: *classes, ..Filter::dropping("rule".into(), target) };
            forwarder.change_filters(ms as u64, [(target, Some(&filter))].into_iter());
        }
        forwarder.poll_alarms(Instant(ms * 1000), now, |_, _| {});
        forwarder.poll_attributions(now, |_, attribution| {
            for (router, volume) in attribution.exporters {
                let own = sums.entry(attribution.target.to_string()).or_default();
                own[usize::from(router == routers[1])] += volume.packets / u64::from(RATE);
            }
        });
    }
    sums.into_iter().collect()
}

fn only(class: Class) -> ClassSet {
    class.into()
}

#[test]
fn each_record_of_the_second_before_a_rule_counts_once_whenever_its_host_was_watched() {
    for (ruled_at, watched_at) in itertools::iproduct!([0, 250, 1000], [0, 100, 250, 400, 1000, 3000]) {
        let rules = [(ruled_at, "10.1.2.3/32", only(Udp))];
        let found = attributed(&["10.1.2.3", "10.1.2.4"], &rules, &[(watched_at, "10.1.2.3/32")]);
        assert_eq!(found, [("10.1.2.3/32".into(), [10; 2])], "{ruled_at} {watched_at}");
    }
}

#[test]
fn a_rule_that_widens_gains_the_last_second_of_its_new_classes_alone() {
    let rules = [(100, "10.1.2.3/32", only(Udp)), (700, "10.1.2.3/32", ClassSet::ALL)];
    for watches in [&[][..], &[(0, "10.1.2.3/32")]] {
        assert_eq!(attributed(&["10.1.2.3"], &rules, watches), [("10.1.2.3/32".into(), [20; 2])]);
    }
}

#[test]
fn a_wide_rule_has_neither_what_a_narrower_one_matches_nor_a_nested_rows_traffic() {
    for (at, watches) in itertools::iproduct!([0, 600], [&[][..], &[(0, "10.1.2.0/24")]]) {
        let rules = [(at, "10.1.2.0/24", ClassSet::ALL), (at, "10.1.2.3/32", only(Udp))];
        let found = attributed(&["10.1.2.3", "10.1.2.4", "10.1.2.200"], &rules, watches);
        assert_eq!(found, [("10.1.2.0/24".into(), [30; 2]), ("10.1.2.3/32".into(), [10; 2])], "{at}");
    }
}
