//! Which targets are blocked, on which classes, and when.

use std::net::{IpAddr, Ipv6Addr};

use floodwall_model::Class::{Dns, Icmp, Ntp, Syn, Tcp, Udp};
use floodwall_model::chance::{self, Samples};
use floodwall_model::{ClassLimit, ClassSet, Limit, Protocol};
use floodwall_sketch::Sample;
use rand::prelude::*;

use crate::rig::*;

#[test]
fn a_flood_at_twice_the_limit_is_proved_after_half_a_second_at_any_phase() {
    for onset in (1000..2000).step_by(37) {
        let mut shard = shard();
        shard.send(&victim(), Udp, 200, onset..onset + 2000);
        let crossings = shard.play();
        assert_eq!(targets(&crossings), ["10.1.2.3/32"]);
        assert!((500..=520).contains(&delay(&crossings[0], onset)), "{crossings:?}");
    }
}

#[test]
fn one_second_at_half_over_the_limit_is_caught_however_late_half_of_it_is() {
    for (onset, late_ms) in
        (1000..2000).step_by(61).flat_map(|onset| [400, 3000, 8000, 15_000].map(|ms| (onset, ms)))
    {
        let mut shard = shard();
        shard.send(&victim(), Udp, 75, onset..onset + 1000);
        shard.send_late(&victim(), Udp, 75, onset..onset + 1000, late_ms);
        assert_eq!(targets(&shard.play()), ["10.1.2.3/32"], "onset {onset}, {late_ms} ms late");
    }
}

#[test]
fn a_target_near_its_limit_is_blocked_soon_by_a_flood_and_in_the_end_by_a_lasting_excess() {
    for (target, scale) in [(victim(), 1), (hosts("10.1.2.0/24"), 10)] {
        for (more, lasting, most_ms) in [(111, 2000, 400), (61, 1000, 1000), (36, 9000, 2600)] {
            for onset in (3000..4000).step_by(61) {
                let mut shard = shard();
                shard.send(&target, Udp, 89 * scale, 0..13_000);
                shard.send(&target, Udp, more * scale, onset..onset + lasting);
                let took = shard.play().first().map(|crossing| delay(crossing, onset));
                // A subnet also waits for its suspects.
                let most_ms = most_ms + if scale > 1 { 200 } else { 0 };
                assert!(took.is_some_and(|ms| ms <= most_ms), "{more} x {scale} more from {onset}: {took:?}");
            }
        }
    }
}

#[test]
fn traffic_just_under_the_limit_is_left_alone_when_it_arrives_in_a_heap() {
    let mut shard = shard();
    shard.send(&victim(), Udp, 89, 0..8000);
    shard.samples.iter_mut().for_each(|(arrival, _)| *arrival = START.plus_ms(5000).max(*arrival));
    assert_eq!(shard.play(), []);
}

#[test]
fn traffic_under_the_limit_from_a_prompt_router_and_a_late_one_is_not_moved_into_a_heap() {
    for (onset, late_ms) in (0..50).step_by(7).flat_map(|onset| [(onset, 300), (onset, 510), (onset, 700)]) {
        let mut shard = Shard::with_collectors(vec![row("10.1.0.0/16", [100, 500, 500_000])], 1);
        shard.send(&victim(), Udp, 44, 0..20_000);
        shard.send_late(&victim(), Udp, 43, onset..20_000, late_ms);
        assert_eq!(shard.play(), [], "{onset} ms apart, {late_ms} ms late");
    }
}

#[test]
fn minute_long_records_are_blocked_by_their_rate_and_not_their_size() {
    for (per_second, blocked) in [(80, 0), (200, 1)] {
        let mut shard = shard();
        shard.send(&hosts("10.1.2.0/24"), Tcp, 100, 0..61_000);
        let end = START.plus_ms(60_300);
        let record =
            Sample { start: START.plus_ms(300), packets: per_second * 6, ..sample(victim()[0], Udp, end) };
        shard.samples.extend((0..10).map(|n| (end.plus_ms(n * 100), record)));
        assert_eq!(shard.play().len(), blocked);
    }
}

#[test]
fn a_host_flood_that_lifts_its_busy_subnet_first_still_gets_only_the_host() {
    for (onset, late_ms) in (2000..3000).step_by(143).flat_map(|onset| [(onset, 0), (onset, 700)]) {
        let mut shard = shard();
        shard.send(&hosts("10.1.2.128/25"), Tcp, 490, 0..6000);
        shard.send_late(&hosts("10.1.2.128/25"), Tcp, 490, 0..6000, late_ms);
        shard.send(&victim(), Udp, 70, onset..6000);
        shard.send_late(&victim(), Udp, 70, onset..6000, late_ms);
        assert_eq!(targets(&shard.play()), ["10.1.2.3/32"], "onset {onset}, {late_ms} ms late");
    }
}

#[test]
fn many_host_floods_at_once_in_one_subnet_get_a_rule_each() {
    let mut shard = shard();
    shard.send(&hosts("10.1.2.0/26"), Udp, 62 * 200, 1234..4000);
    let crossings = shard.play();
    assert_eq!(crossings.len(), 62);
    assert!(crossings.iter().all(|crossing| crossing.target.prefix_len() == 32));
}

#[test]
fn a_flood_spread_over_a_subnet_gets_the_subnet_promptly() {
    for (network, most_ms) in [("10.1.2.0/24", 600), ("10.1.2.0/27", 1000)] {
        let mut shard = shard();
        shard.send(&hosts(network), Udp, 2000, 1777..5000);
        let crossings = shard.play();
        assert_eq!(targets(&crossings), ["10.1.2.0/24"]);
        assert!(delay(&crossings[0], 1777) <= most_ms, "{crossings:?}");
    }
}

#[test]
fn a_carpet_gets_one_rule_for_the_row() {
    let mut shard = shard();
    let all = hosts("10.1.0.0/16");
    let scattered: Vec<_> = (0..all.len()).map(|n| all[n * 7919 % all.len()]).collect();
    shard.send(&scattered, Udp, 40_000, 1300..4000);
    let crossings = shard.play();
    assert_eq!(targets(&crossings), ["10.1.0.0/16"]);
    assert!(delay(&crossings[0], 1300) <= 700, "{crossings:?}");
}

#[test]
fn an_ipv6_spray_gets_the_row_and_does_not_hide_a_host_beside_it() {
    let mut shard = shard();
    let scatter =
        |n: u128| 0x2001_0db8 << 96 | n.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835) >> 32;
    let spray: Vec<IpAddr> = (0..120_000).map(|n| Ipv6Addr::from_bits(scatter(n)).into()).collect();
    shard.send(&spray, Udp, 40_000, 1000..4000);
    shard.send(&hosts("2001:db8:5::1/128"), Udp, 200, 2000..4000);
    assert_eq!(targets(&shard.play()), ["2001:db8::/32", "2001:db8:5::1/128"]);
}

#[test]
fn a_shared_subnet_is_judged_for_each_owner() {
    let mut shard =
        Shard::new(vec![row("10.1.0.0/16", [100, 1000, 20_000]), row("10.1.2.128/25", [100, 1000, 20_000])]);
    shard.send(&hosts("10.1.2.0/25"), Udp, 850, 0..4000);
    shard.send(&hosts("10.1.2.128/25"), Udp, 850, 0..4000);
    shard.send(&hosts("10.1.2.128/25"), Udp, 850, 2000..4000);
    assert_eq!(targets(&shard.play()), ["10.1.2.128/25"]);
}

#[test]
fn a_reflection_is_matched_by_its_signature_though_other_traffic_is_larger_then_a_new_vector_is_added() {
    let mut shard = shard();
    shard.send(&victim(), Tcp, 65, 0..9000);
    shard.send(&victim(), Dns, 15, 0..9000);
    shard.send(&victim(), Ntp, 200, 3100..6000);
    shard.send(&victim(), Icmp, 200, 6000..9000);
    let crossings = shard.play();
    let classes: Vec<_> = crossings.iter().map(|crossing| crossing.classes).collect();
    assert_eq!(classes, [ClassSet::from(Ntp), ClassSet::from_iter([Ntp, Icmp])]);
    assert!(delay(&crossings[1], 6000) <= 400);
}

#[test]
fn a_limit_on_syns_catches_a_flood_that_is_under_the_host_limit() {
    let mut row = row("10.1.0.0/16", [1000, 10_000, 20_000]);
    row.limits
        .by_class
        .push(ClassLimit { classes: Syn.into(), limit: Limit { pps: 100_000, bps: u64::MAX } });
    let mut shard = Shard::new(vec![row]);
    shard.send(&victim(), Tcp, 500, 0..4000);
    shard.send(&victim(), Syn, 200, 2000..4000);
    assert_eq!(shard.play().iter().map(|crossing| crossing.classes).collect::<Vec<_>>(), [Syn.into()]);
}

#[test]
fn trusted_traffic_crosses_no_limit() {
    let mut shard = shard();
    shard.send(&victim(), Udp, 5000, 0..2000);
    shard.samples.iter_mut().for_each(|(_, sample)| sample.treatment = floodwall_sketch::Treatment::Trusted);
    assert_eq!(shard.play(), []);
}

#[test]
fn high_limits_are_proved_as_soon_as_low_ones() {
    let mut shard = Shard::new(vec![row("10.1.0.0/16", [10_000, 100_000, 200_000])]);
    shard.send(&hosts("10.1.0.0/18"), Tcp, 100_000, 0..3000);
    shard.send(&victim(), Udp, 20_000, 1650..3000);
    let crossings = shard.play();
    assert_eq!(targets(&crossings), ["10.1.2.3/32"]);
    assert_eq!(crossings[0].classes, Protocol::Udp.classes());
    assert!(delay(&crossings[0], 1650) <= 560, "{crossings:?}");
}

#[test]
fn a_reading_shows_a_pulse_whole_and_leaves_out_a_narrower_flood() {
    let mut shard = shard();
    shard.set_rule("10.1.2.0/24".parse().unwrap(), Some(Icmp.into()));
    shard.send(&victim(), Udp, 300, 1750..2250);
    shard.send(&hosts("10.1.2.128/25"), Tcp, 400, 1000..3000);
    shard.play_until(4000);
    let packets = |target: &str| {
        let seen = shard.detector.reading(target.parse().unwrap(), START.epoch() + 2);
        seen.classes.iter().map(|(class, volume)| (*class, volume.packets / 1000)).collect::<Vec<_>>()
    };
    assert_eq!(packets("10.1.2.3/32"), [(Udp, 150)]);
    assert_eq!(packets("10.1.2.0/24"), [(Tcp, 400)]);
}

#[test]
fn a_flood_is_read_with_a_wider_rule_only_if_that_matches_it_and_it_has_none_of_its_own() {
    for (class, commits, expected) in [(Udp, false, 300_000), (Icmp, false, 0), (Udp, true, 0)] {
        let (mut shard, subnet) = (shard(), "10.1.2.0/24".parse().unwrap());
        shard.set_rule(subnet, Some(class.into()));
        shard.commits = commits;
        shard.send(&victim(), Udp, 300, 0..5000);
        shard.play_until(5000);
        let seen = shard.detector.with_unruled(subnet, START.epoch() + 3);
        assert_eq!(seen.iter().map(|(_, it)| it.packets).sum::<u64>(), expected, "{class:?}, {commits}");
    }
}

/// Whether samples at these times must be blocked, as a span that ends with a crossing beats chance, and whether they
/// may be, as there is a crossing and some span does.
fn is_flood(times: impl Iterator<Item = i64>, limit: f64) -> [bool; 2] {
    let mut slices = [0.0; 400];
    times.for_each(|ms| slices[ms as usize / 25] += 1.0);
    let span = |end: usize, ms: i64| slices[end.saturating_sub(ms as usize / 25)..end].iter().sum::<f64>();
    let beats_chance =
        |end, ms| Samples::of_packets(span(end, ms), 1000.0).beat_chance(limit * 1000.0, ms as f64 / 1000.0);
    let (crosses, beats) =
        (|end| span(end, 1000) > limit, |end| chance::spans_ms().any(|ms| beats_chance(end, ms)));
    [(1..=400).any(|end| crosses(end) && beats(end)), (1..=400).any(crosses) && (1..=400).any(beats)]
}

#[test]
fn bursts_on_top_of_steady_traffic_get_the_verdict_of_a_search_of_all_spans_at_every_level() {
    const HIGH: u64 = 100_000;
    // Each target's row, and the hosts that its traffic goes to.
    let targets_and_rows = [
        ("10.1.0.9/32", row("10.1.0.0/24", [100, HIGH, HIGH]), &["10.1.0.9"][..]),
        ("10.2.0.9/32", row("10.2.0.9/32", [100, HIGH, HIGH]), &["10.2.0.9"]),
        ("2001:db8::9/128", row("2001:db8::/48", [100, HIGH, HIGH]), &["2001:db8::9"]),
        ("10.3.0.0/24", row("10.3.0.0/16", [HIGH, 100, HIGH]), &["10.3.0.1", "10.3.0.2"]),
        ("10.4.0.0/16", row("10.4.0.0/16", [HIGH, HIGH, 100]), &["10.4.1.1", "10.4.2.1"]),
    ];
    let mut outcomes = [0; 3];
    for seed in 0..300 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut shard =
            Shard::new(targets_and_rows.iter().map(|(_, row, _)| row.clone()).collect()).seeded(seed);
        for (_, _, hosts) in &targets_and_rows {
            let hosts: Vec<IpAddr> = hosts.iter().map(|host| host.parse().unwrap()).collect();
            shard.send_late(&hosts, Udp, rng.random_range(40..80), 0..7000, rng.random_range(0..2) * 1500);
            for _ in 0..rng.random_range(1..3) {
                let (from, length) = (rng.random_range(2000..5000), rng.random_range(50..1000));
                let per_second = rng.random_range(20..90) * 1000 / length;
                shard.send_late(&hosts, Udp, per_second, from..from + length, rng.random_range(0..2500));
            }
        }
        let blocked = targets(&shard.play());
        for (target, row, _) in &targets_and_rows {
            let own = shard.samples.iter().filter(|(_, sample)| row.prefix.contains(&sample.dst));
            let [must, may] = is_flood(own.map(|(_, sample)| sample.end.ms_since(START)), 100.0);
            assert!(
                [must, may].contains(&blocked.contains(&target.to_string())),
                "seed {seed}, {target}: {must}"
            );
            outcomes[usize::from(must) + usize::from(may)] += 1;
        }
    }
    assert!(outcomes[0] > 300 && outcomes[1] < 30 && outcomes[2] > 300, "{outcomes:?}");
}

#[test]
fn a_flood_under_a_lifted_rule_is_proved_just_as_with_no_rule() {
    let cases = [
        ("10.1.2.3/32", "10.1.2.3/32", 200),
        ("10.1.0.0/17", "10.1.0.0/17", 40_000),
        ("10.1.2.0/24", "10.1.2.0/28", 1280),
    ];
    for (lifted, flooded, per_second) in cases {
        let all = hosts(flooded);
        let scattered: Vec<_> = (0..all.len()).map(|n| all[n * 7919 % all.len()]).collect();
        let [without, with] = [None, Some((lifted.parse().unwrap(), ClassSet::NONE))].map(|rule| {
            let mut shard = shard();
            rule.into_iter().for_each(|(target, classes)| shard.set_rule(target, Some(classes)));
            shard.send(&scattered, Udp, per_second, 1300..5000);
            shard.play()
        });
        assert!(!without.is_empty(), "{flooded}");
        assert_eq!(with, without, "{flooded}");
    }
}

#[test]
fn a_carpet_that_sweeps_its_hosts_is_detected_within_a_second() {
    let mut shard = Shard::new(vec![row("10.1.0.0/16", [100, 500, 1 << 20])]);
    for (host, from) in hosts("10.1.2.0/26").into_iter().zip((1000..).step_by(80)) {
        shard.send(&[host], Udp, 1000, from..from + 80);
    }
    let crossings = shard.play();
    assert!(
        targets(&crossings) == ["10.1.2.0/24"] && shard.all_crossings[0].0 <= START.plus_ms(3700),
        "{crossings:?}"
    );
    assert!(delay(&crossings[0], 1000) <= 1000, "detected late");
}

#[test]
fn a_replica_that_is_held_as_host_floods_begin_does_not_block_their_subnet() {
    let mut shard = shard();
    shard.send(&hosts("10.1.2.0/24")[..20], Udp, 4000, 1000..6000);
    assert_eq!(shard.play_until(1400), []);
    shard.detector.handle_time(START.plus_ms(4400));
    assert_eq!(targets(&shard.detector.poll_crossings()), [""; 0]);
    assert!(
        targets(&shard.play()).iter().filter(|it| it.ends_with("/32")).count() == 20
            && shard.rules.len() == 20
    );
}
