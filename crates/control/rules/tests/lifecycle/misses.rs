//! Rules whose filters drop less than the export says they hit.

use floodwall_model::*;
use floodwall_wire::drops::Headcount;
use floodwall_wire::edge::Counting;

use crate::rig::*;

const NARROW: &str = "udp src-port 53 length 900";

fn reflected() -> Rig {
    let mut rig = Rig::new();
    let fingerprint =
        Fingerprint { selectors: vec![NARROW.parse().unwrap()], ..Fingerprint::coarse(1, ClassSet::NONE) };
    rig.hear(Crossing { fingerprint: Some(fingerprint.into()), ..rig.crossing(VICTIM, Class::Dns) });
    rig.lead();
    rig
}

/// The rule seems to hit all of a flood at three times the limit, and the first edge drops so much.
fn dropping(count: u64) -> Second {
    let second = Second::seen(&[(Class::Dns, 3 * LIMIT)]).dropped([Some(count), Some(0)]);
    Second { measured: [true; 2], hit: vec![(Class::Dns, packets(3 * LIMIT))], ..second }
}

/// The rule's matches in turn, over so many seconds.
fn course(rig: &mut Rig, seconds: u32, second: &Second) -> Vec<String> {
    let mut all = Vec::from_iter((0..seconds).map(|_| {
        rig.pass(1, second);
        rig.matches(VICTIM).join("; ")
    }));
    all.dedup();
    all
}

#[test]
fn a_rule_that_lets_its_flood_through_is_widened_to_whole_protocols_and_then_reported() {
    for dropped in [0, 3 * LIMIT / 2] {
        let mut rig = reflected();
        assert_eq!(course(&mut rig, 15, &dropping(dropped)), [NARROW, "udp src-port 53", "udp"]);
        assert_eq!(rig.unstopped(), []);
        rig.pass(7, &dropping(dropped));
        assert_eq!(rig.unstopped(), [net(VICTIM)]);
        rig.pass(10, &dropping(3 * LIMIT));
        assert_eq!(rig.unstopped(), []);
    }
}

#[test]
fn posted_counters_are_given_time_to_move() {
    let (mut rig, posted) =
        (reflected(), Second { counting: [Counting::Routers, Counting::Exported], ..dropping(0) });
    assert_eq!(course(&mut rig, 15, &posted), [NARROW]);
    assert_eq!(course(&mut rig, 6, &posted), [NARROW, "udp src-port 53"]);
}

#[test]
fn an_edge_that_does_not_count_is_silent_or_lacks_the_filter_is_no_evidence_and_nor_is_a_small_shortfall() {
    for second in [
        Second { measured: [true, false], ..dropping(0) },
        dropping(0).dropped([Some(0), None]),
        Second { stuck_at: Some(0), ..dropping(0) },
        dropping(5 * LIMIT / 2),
    ] {
        let mut rig = reflected();
        assert_eq!(course(&mut rig, 30, &second), [NARROW]);
        assert_eq!(rig.unstopped(), []);
    }
}

#[test]
fn an_ipv6_flood_that_its_whole_protocol_misses_may_be_behind_an_extension_header() {
    let (mut rig, host) = (Rig::new(), "2001:db8::7/128");
    rig.flood(host, Class::Dns);
    rig.pass(10, &dropping(0));
    assert_eq!(rig.matches(host), ["udp", "other"]);
}

/// A rig whose edges have installed the filter.
fn filtered() -> Rig {
    let mut rig = reflected();
    rig.pass(1, &dropping(3 * LIMIT));
    rig
}

/// The edge drops so much in each second, and a flow cache then exports one record, spread evenly, with so many more packets.
fn after_one_record(mut rig: Rig, drops: &[u64], more: u64) -> Vec<String> {
    let unexported =
        |count| Second { measured: [true; 2], ..Second::quiet().dropped([Some(count), Some(0)]) };
    let first = rig.now.epoch();
    let mean = (drops.iter().sum::<u64>() + more) / drops.len() as u64;
    let spread = |count| Second {
        replicas: Second::seen(&[(Class::Dns, mean)]).replicas,
        hit: vec![(Class::Dns, packets(mean))],
        ..unexported(count)
    };
    let (read, unread) = drops.split_at(drops.len() - 3);
    read.iter().for_each(|count| rig.pass(1, &unexported(*count)));
    unread[..2].iter().for_each(|count| rig.pass(1, &spread(*count)));
    (first..rig.now.epoch() - 2).for_each(|epoch| rig.send_readings(epoch, &spread(0)));
    rig.pass(1, &spread(unread[2]));
    rig.pass(8, &unexported(unread[2]));
    rig.matches(VICTIM)
}

#[test]
fn a_flood_that_grows_inside_one_flow_record_is_no_miss() {
    for (heavy, size) in [(6, 10), (3, 20), (1, 100)] {
        let drops = [vec![2 * LIMIT; 15 - heavy], vec![size * LIMIT; heavy]].concat();
        for rig in [reflected(), filtered()] {
            assert_eq!(after_one_record(rig, &drops, 0), [NARROW], "{heavy} heavy seconds");
        }
    }
}

#[test]
fn a_flow_record_with_far_more_than_was_dropped_is_a_miss() {
    for dropped in [0, 2 * LIMIT] {
        assert_eq!(after_one_record(filtered(), &[dropped; 15], 45 * LIMIT), ["udp src-port 53"]);
        // A record that began before the edges had the filter may have had all the rest by then.
        assert_eq!(after_one_record(reflected(), &[dropped; 15], 45 * LIMIT), [NARROW]);
    }
}

#[test]
fn a_flood_that_fell_before_its_filter_came_is_no_miss() {
    let mut rig = reflected();
    // One record holds two seconds at 9 times the limit before the filter, and eight at 1.5 times under it.
    let first = rig.now.epoch();
    rig.pass(8, &Second { measured: [true; 2], ..Second::quiet().dropped([Some(3 * LIMIT / 2), Some(0)]) });
    (first - 2..first + 8).for_each(|epoch| rig.send_readings(epoch, &dropping(0)));
    rig.pass(4, &Second { measured: [true; 2], ..Second::quiet().dropped([Some(3 * LIMIT / 2), Some(0)]) });
    assert_eq!(rig.matches(VICTIM), [NARROW], "packets from before the filter count as missed");
}

/// The edges drop all of a second vector, which this match hits, and none of the reflection.
fn assert_only_the_reflection_is_widened(other: Protocol, working: &str) {
    let mut rig = Rig::new();
    let selectors = [working, NARROW].map(|it| it.parse().unwrap()).into();
    let fingerprint = Fingerprint { selectors, ..Fingerprint::coarse(1, ClassSet::NONE) };
    let classes = ClassSet::from_iter([Class::Dns, other.plain()]);
    rig.hear(Crossing { classes, fingerprint: Some(fingerprint.into()), ..rig.crossing(VICTIM, Class::Dns) });
    rig.lead();
    let vectors = [(Class::Dns, 3 * LIMIT), (other.plain(), 4 * LIMIT)];
    let second = Second {
        measured: [true; 2],
        hit: vectors.map(|(class, count)| (class, packets(count))).into(),
        counted_as: Some(other.plain()),
        ..Second::seen(&vectors).dropped([Some(4 * LIMIT), Some(0)])
    };
    let widened = ["udp src-port 53", "udp"].map(|it| format!("{it}; {working}"));
    assert_eq!(course(&mut rig, 30, &second)[1..], widened, "the reflection alone is widened");
    assert_eq!(rig.unstopped(), [net(VICTIM)]);
}

#[test]
fn only_the_vector_that_is_missed_is_widened() {
    assert_only_the_reflection_is_widened(Protocol::Icmp, "icmp length 100");
}

#[test]
fn a_miss_is_proved_beside_small_tcp_packets() {
    assert_only_the_reflection_is_widened(Protocol::Tcp, "tcp length 100");
}

#[test]
fn a_rate_limit_is_missed_only_if_the_packets_without_their_frames_are_over_it() {
    // The frames come to 2.4 Mbit/s, and the packets in them to 0.48 at the least. There are two edges.
    for (bps, is_missed) in [(500_000, false), (100_000, true)] {
        let mut rig = Rig::new();
        let limited = Row { action: Action::RateLimit { bps }, ..row("acme", "10.0.0.0/16") };
        rig.replan(|plan| plan.customers = vec![limited].into());
        rig.flood(VICTIM, Class::Dns);
        assert_eq!(course(&mut rig, 30, &dropping(0)).len() > 1, is_missed, "{bps} bit/s");
        assert_eq!(!rig.unstopped().is_empty(), is_missed);
    }
}

#[test]
fn an_enforcer_that_has_forgotten_a_poller_proves_neither_a_miss_nor_quiet() {
    let knowing = |pollers, life, second| Second { pollers: (Headcount::of(pollers), life), ..second };
    for (pollers, is_believed) in [(1.0, false), (2.0, true)] {
        let mut rig = reflected();
        rig.pass(5, &knowing(2.0, 1, dropping(3 * LIMIT)));
        assert_eq!(course(&mut rig, 30, &knowing(pollers, 2, dropping(0))).len() > 1, is_believed);
        rig.pass(70, &knowing(pollers, 2, Second::quiet()));
        assert_eq!(rig.targets().is_empty(), is_believed);
        rig.pass(570, &knowing(pollers, 2, Second::quiet()));
        assert!(rig.targets().is_empty());
    }
}

#[test]
fn a_filter_that_an_edge_lacks_casts_no_doubt_on_the_counters_of_others() {
    for (lacked, is_believed) in [("2001:db8::7/128", true), (VICTIM, false)] {
        let (mut rig, lacking) = (reflected(), Some(net(lacked)));
        assert_eq!(course(&mut rig, 30, &Second { lacking, ..dropping(0) }).len() > 1, is_believed);
        let (mut rig, usual) =
            (Rig::flooded(), Second::seen(&[(Class::Udp, 800)]).dropped([Some(800), Some(0)]));
        rig.pass(70, &Second { lacking, ..usual });
        assert_eq!(rig.targets().is_empty(), is_believed);
    }
}
