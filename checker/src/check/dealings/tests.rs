//! These checks can fail too: each test spoils one thing in the faultless record of a small soak.

use std::ops::Range;

use serde_json::json;

use crate::check::Report;
use crate::check::tests::listings;
use crate::customers::net;
use crate::dealings::{
    Attack, BGP_EDGE, Changed, Dealings, EdgeDrops, Event, Glimpse, KERNEL_EDGE, Order, Ordered, Point, Post,
    Probe, SIMULATED_EDGE, Table, Totals, Volume,
};
use crate::matches::Match;
use crate::packet::Packet;
use crate::plan::{Format, Plan, Sample, UDP};
use crate::record::{Fault, Harm, Listings, Record, Rule, Sighting};

const FLOODED: &str = "172.16.0.1";
const ORDERED: &str = "172.16.1.1";
const AGREES: &str = "a real edge drops what it lists, and nothing else";
const LAPSES: &str = "P3: a real edge goes on dropping a flood, through every fault and change";

/// A service of small packets, and a flood of larger ones from second 2 to second 12.
fn plan() -> Plan {
    let mut plan = Plan::silent(1, 90.0, 3, 1);
    plan.traffic(net(FLOODED), UDP, 100.0, 0.0..90.0).table[0].size = 100;
    plan.flood(net(FLOODED), 400.0, 2.0..12.0).service = 0..1;
    plan
}

fn udp(length: [u16; 2]) -> Vec<Match> {
    vec![Match { protocol: "udp".into(), length: Some(length), ..Match::default() }]
}

fn packet(to: &str, size: u16) -> Packet {
    Packet::of(&Sample { size, ..Sample::plain(net(to).addr()) }, Format::Ipfix)
}

/// The flood's rule, and an operator's from second 20 to second 40.
fn node(plan: &Plan, name: &str) -> Listings {
    let mut node = Listings { node: name.into(), ..listings(plan, 3..75).remove(0) };
    node.sightings[0].rule.matches = Some(udp([400, 400]));
    let rule = Rule { id: "o".into(), target: net(ORDERED), ..node.sightings[0].rule.clone() };
    node.sightings.push(Sighting { rule, polls: 21..41 });
    node
}

fn attacks() -> Vec<Attack> {
    let edge = |name: &str, packets| EdgeDrops { name: name.into(), dropped: Volume { packets } };
    let ordered = Attack {
        id: "o".into(),
        target: net(ORDERED),
        customer: "acme".into(),
        incident: None,
        detected_at: 2500.0,
        ended_at: Some(75_000.0),
        totals: Totals::default(),
        edges: Vec::new(),
        edges_complete: true,
        step: 1,
        curve: Vec::new(),
    };
    let [peak, volume] = [500_000, 5_000_000].map(|packets| Some(Volume { packets }));
    let flooded = Attack {
        id: "r".into(),
        target: net(FLOODED),
        incident: Some("i".into()),
        totals: Totals { complete: true, peak, volume, flood_seconds: Some(10), ..Totals::default() },
        edges: vec![edge(KERNEL_EDGE, 6), edge(SIMULATED_EDGE, 1000)],
        curve: vec![Point { epoch: 5, seen: peak, complete: true }; 2],
        ..ordered.clone()
    };
    vec![flooded, ordered]
}

fn dealings() -> Dealings {
    let probe = |edge, flood| {
        let packets = vec![(packet(FLOODED, if flood { 400 } else { 100 }), !flood); 6];
        Probe { edge, target: net(FLOODED), during: 8.2..8.4, flood, packets }
    };
    let witnesses = [399, 400, 401].map(|size| packet(ORDERED, size)).to_vec();
    let order = Order { target: net(ORDERED), matches: udp([400, 400]), at: 20.0, lasts: 20, witnesses };
    let (customer, rows) = (String::from("acme"), json!([{ "prefix": "172.16.0.0/24" }]));
    let events = [("r", "rule.start"), ("o", "rule.start"), ("o", "rule.end"), ("r", "rule.end")];
    Dealings {
        orders: vec![Ordered { order, during: 20.0..20.1, code: 200 }],
        changes: vec![Changed {
            customer: customer.clone(),
            kept: vec![rows.clone(); 3],
            rows,
            during: 9.0..9.1,
            from: Some(16),
        }],
        probes: vec![
            probe(KERNEL_EDGE, true),
            probe(KERNEL_EDGE, false),
            probe(BGP_EDGE, true),
            probe(BGP_EDGE, false),
        ],
        tables: vec![Table { during: 8.2..8.4, destinations: [net(FLOODED)].into() }],
        posts: vec![Post { during: 8.2..8.3, taken: true, drops: vec![(net(FLOODED), 1000)] }],
        glimpses: vec![Glimpse {
            at: 9.0,
            path: "rules",
            allowed: true,
            code: 200,
            customers: [customer.clone()].into(),
        }],
        customer,
        closing: 85.0,
        attacks: attacks(),
        events: (1..)
            .zip(events)
            .map(|(sequence, (rule, event))| Event { sequence, event: event.into(), rule: rule.into() })
            .collect(),
    }
}

fn broken_by(spoil: impl FnOnce(&mut Record, &mut Dealings)) -> Vec<String> {
    let (plan, mut dealings, mut report) = (plan(), dealings(), Report::default());
    let filters = [KERNEL_EDGE, BGP_EDGE, SIMULATED_EDGE].map(|name| node(&plan, name)).into();
    let mut record = Record { rules: vec![node(&plan, "controller-0")], filters, ..Record::default() };
    spoil(&mut record, &mut dealings);
    record.dealings = Some(dealings);
    super::check(&plan, &record, &mut report);
    report.findings.into_keys().map(|(_, promise)| promise).collect()
}

#[test]
fn a_faultless_record_passes() {
    assert_eq!(broken_by(|_, _| ()), [""; 0]);
}

#[test]
fn a_device_that_drops_more_or_less_than_is_listed_is_caught() {
    for probe in 0..4 {
        assert!(broken_by(|_, it| it.probes[probe].packets[0].1 ^= true).contains(&AGREES.into()));
    }
}

#[test]
fn a_flood_that_passes_while_its_enforcer_restarts_is_caught() {
    let broken = broken_by(|record, it| {
        record.faults.push(Fault { node: BGP_EDGE.into(), harm: Harm::Down, during: 6.0..8.0 });
        it.probes[2].packets.iter_mut().for_each(|(_, passed)| *passed = true);
    });
    assert!(broken.contains(&LAPSES.into()));
}

#[test]
fn a_stray_route_and_a_missing_one_are_caught() {
    let promise = ["a router has routes for the listed filters, and no others"];
    assert_eq!(broken_by(|_, it| _ = it.tables[0].destinations.insert(net("172.16.0.0/24"))), promise);
    assert_eq!(broken_by(|_, it| it.tables[0].destinations.clear()), promise);
}

#[test]
fn matches_that_are_too_wide_too_many_or_belie_their_collateral_are_caught() {
    let broken =
        |spoil: fn(&mut Rule)| broken_by(|record, _| spoil(&mut record.filters[2].sightings[0].rule));
    assert_eq!(
        broken(|rule| rule.matches = Some(udp([0, 400]))),
        ["an automatic rule spares what it can of the usual traffic"]
    );
    assert_eq!(
        broken(|rule| rule.matches = Some((400..409).flat_map(|it| udp([it, it])).collect())),
        ["a rule has at most eight automatic matches"]
    );
    assert_eq!(broken(|rule| rule.collateral = Some(0.3)), ["a rule's collateral is true"]);
}

#[test]
fn an_order_that_is_late_short_long_wide_or_refused_is_caught() {
    let listed = |polls: Range<usize>| broken_by(|record, _| record.filters[0].sightings[1].polls = polls);
    assert_eq!(listed(25..41), ["an acknowledged order is in force until its end"]);
    assert_eq!(listed(21..39), ["an acknowledged order is in force until its end"]);
    assert_eq!(listed(21..45), ["an order ends at its time"]);
    let wide = broken_by(|record, _| record.rules[0].sightings[1].rule.matches = Some(udp([400, 401])));
    assert_eq!(wide, ["an order drops no more than was asked"]);
    assert!(broken_by(|_, it| it.orders[0].code = 422).contains(&"a sound order is not refused".into()));
}

#[test]
fn a_lost_record_and_one_of_an_innocent_are_caught() {
    assert_eq!(broken_by(|_, it| it.attacks.truncate(1)), ["every rule has one record"]);
    let alert = Attack { target: net("172.16.2.1"), ..attacks().remove(1) };
    assert_eq!(broken_by(|_, it| it.attacks.push(alert)), ["innocent traffic is no attack"]);
}

#[test]
fn figures_that_leave_the_truth_out_are_caught() {
    let broken = |spoil: fn(&mut Totals)| broken_by(|_, it| spoil(&mut it.attacks[0].totals));
    let promise = ["an attack's figures hold the truth between their ends"];
    assert_eq!(broken(|totals| totals.peak = Some(Volume { packets: 600_000 })), promise);
    assert_eq!(broken(|totals| totals.volume = Some(Volume { packets: 4_500_000 })), promise);
    assert_eq!(broken(|totals| totals.flood_seconds = Some(9)), promise);
    assert!(
        broken(|totals| (totals.flood_seconds, totals.flood_seconds_at_most) = (Some(9), Some(10)))
            .is_empty()
    );
}

#[test]
fn a_point_that_is_high_or_is_low_and_unmarked_is_caught() {
    let broken = |packets, complete| {
        broken_by(|_, it| {
            it.attacks[0].curve[0] = Point { epoch: 4, seen: Some(Volume { packets }), complete }
        })
    };
    assert_eq!(broken(600_000, false), ["an attack's curve is right, or marked"]);
    assert_eq!(broken(400_000, true), ["an attack's curve is right, or marked"]);
    assert!(broken(400_000, false).is_empty());
}

#[test]
fn drops_that_count_twice_or_are_low_and_unmarked_are_caught() {
    let broken = |packets, is_whole| {
        broken_by(|_, it| {
            (it.attacks[0].edges[1].dropped.packets, it.attacks[0].edges_complete) = (packets, is_whole)
        })
    };
    let promise = ["an edge's drops count once, and are whole or marked"];
    assert_eq!(broken(1001, false), promise);
    assert_eq!(broken(999, true), promise);
    assert!(broken(999, false).is_empty());
}

#[test]
fn an_incident_that_is_split_or_too_wide_is_caught() {
    let is_caught = |customer: &str, incident: &str, detected_at| {
        let next = Attack {
            customer: customer.into(),
            incident: Some(incident.into()),
            detected_at,
            ..attacks().remove(0)
        };
        broken_by(|_, it| it.attacks.push(next)).iter().any(|promise| promise.contains("share an incident"))
    };
    assert!(!is_caught("acme", "i", 300_000.0) && !is_caught("acme", "j", 400_000.0));
    assert!(
        is_caught("acme", "j", 300_000.0)
            && is_caught("acme", "i", 400_000.0)
            && is_caught("bolt", "i", 3000.0)
    );
}

#[test]
fn a_change_of_plan_that_is_lost_or_never_taken_is_caught() {
    assert_eq!(
        broken_by(|_, it| it.changes[0].kept[1] = json!([])),
        ["an acknowledged change of plan is never lost"]
    );
    assert_eq!(broken_by(|_, it| it.changes[0].during.end = 30.0), ["a majority takes a change of plan"]);
}

#[test]
fn a_token_that_shows_too_much_or_is_forgotten_is_caught() {
    let promise = ["a customer's token shows that customer, and nothing else"];
    assert_eq!(broken_by(|_, it| _ = it.glimpses[0].customers.insert("bolt".into())), promise);
    assert_eq!(broken_by(|_, it| it.glimpses[0].allowed = false), promise);
    assert_eq!(broken_by(|_, it| it.glimpses[0].code = 401), promise);
}

#[test]
fn a_hook_that_misses_an_event_is_caught() {
    let promise = ["a hook hears of every start and end, with no gap"];
    assert_eq!(broken_by(|_, it| it.events.truncate(3)), promise);
    assert_eq!(broken_by(|_, it| it.events[3].sequence = 5), promise);
}
