//! Rules whose filters drop less than the export says they hit.

use floodwall_model::*;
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
