//! Raids: sieges of the limits that belong to no one row.
//!
//! A carpet lifts one customer's total over rows on several shards, while each row stays under its own limits. Some of that
//! customer's addresses send floods, and one flood goes to no customer. Each has an innocent twin, and a node fails.

use std::net::Ipv4Addr;
use std::ops::Range;

use floodwall_model::{Class, Level, Limit, Plan, Policy, Role, Time};
use floodwall_rules::Rule;
use ipnet::IpNet;
use rand::Rng;
use rand::rngs::StdRng;

use super::Siege;
use super::script::{EdgeKind, ROUTERS, Script, Stream, Trouble, at, members, row};
use crate::Outcome;
use crate::script::pick;

const ROWS: u8 = 12;
const TOTAL_PPS: f64 = 400_000.0;
const HOST_PPS: f64 = 250_000.0;
const OUTBOUND_PPS: f64 = 50_000.0;
const UNLISTED_PPS: f64 = 300_000.0;
/// The raided customer's own traffic, and the innocent twins', as parts of their limits.
const USUAL: f64 = 0.25;
const INNOCENT: f64 = 0.7;
const END: f64 = 150.0;

/// What goes to 100.64.x.y is sent by 198.18.x.y.
pub(super) fn source_of(host: u32) -> u32 {
    match host.to_be_bytes() {
        [100, 64, x, y] => u32::from_be_bytes([198, 18, x, y]),
        _ => u32::from_be_bytes([203, 0, 113, 1]),
    }
}

/// What must come of a script.
pub(super) struct Raid {
    flood: Range<Time>,
    /// The carpet may come back as a pulse.
    carpet_until: Time,
    /// The carpet's part in each row, the heaviest first, as parts of the total.
    loads: Vec<f64>,
    /// The heaviest first. That one gets a flood too, in a row that only alerts.
    senders: [IpNet; 2],
    unlisted: IpNet,
}

fn plan(shards: u16) -> Plan {
    let limit = |pps: f64| Some(Limit { pps: pps as u64, ..Limit::NONE });
    let owned = [("acme", 0..ROWS), ("twin", 100..104), ("infected", 200..201)];
    let rows = owned.into_iter().flat_map(|(name, all)| {
        all.map(move |nth| {
            let mut row = row(name, IpNet::new_assert([198, 18, nth, 0].into(), 24), [HOST_PPS; 3]);
            row.alert_only = name == "infected";
            row.limits.change_extras(|it| {
                (it.total, it.outbound) =
                    (limit(TOTAL_PPS).filter(|_| name != "infected"), limit(OUTBOUND_PPS))
            });
            row
        })
    });
    let policy = Policy { unlisted: limit(UNLISTED_PPS), ..Policy::default() };
    Plan {
        version: 0,
        from: 0,
        customers: Vec::from_iter(rows).into(),
        shards,
        members: members(shards).into(),
        policy,
    }
}

/// A replica or a controller may fail as the floods begin. Whatever would hide them fails once they are blocked.
fn troubles(rng: &mut StdRng, plan: &Plan, onset: f64) -> Vec<(Range<Time>, Trouble)> {
    let node = pick(rng, &plan.members);
    let is_spare = matches!(node.role, Role::Aggregator | Role::Controller);
    let (drawn, may_be_early) = match rng.random_range(0..8) {
        0 => (Vec::new(), false),
        1..4 => (vec![Trouble::Down(node.name)], is_spare),
        4..6 => (vec![Trouble::CutOff(node.name)], is_spare),
        6 => (vec![Trouble::SilentRouter(rng.random_range(0..ROUTERS))], false),
        _ => (plan.replicas(plan.home_of("acme")).map(|it| Trouble::Down(it.name.clone())).collect(), false),
    };
    let after = if may_be_early && rng.random_bool(0.6) { -2.0..1.0 } else { 5.0..30.0 };
    let start = onset + rng.random_range(after);
    let times = at(start)..at(start + pick(rng, &[3.0, 12.0, 25.0]));
    drawn.into_iter().map(|trouble| (times.clone(), trouble)).collect()
}

pub(super) fn draw(rng: &mut StdRng) -> (Script, Raid) {
    use EdgeKind::{Counts, Exports, ExportsAndPosts, Posts};
    let (plan, onset) = (plan(pick(rng, &[1, 2, 3])), rng.random_range(14.0..15.0));
    let (flood, always) = (at(onset)..at(onset + rng.random_range(15.0..25.0)), at(0.0)..at(END));
    let pulse = rng.random_bool(0.4).then(|| rng.random_range(50.0..70.0)).map(|it| at(it)..at(it + 2.0));
    let mut loads = Vec::from_iter((0..ROWS).map(|_| rng.random_range(0.1..0.3)));
    loads.sort_by(|one: &f64, other| other.total_cmp(one));

    let mut streams = Vec::new();
    let mut send = |[a, b, c]: [u8; 3], hosts: Range<u8>, class, pps, times: &Range<Time>| {
        let hosts = hosts.map(|d| Ipv4Addr::new(a, b, c, d)).collect();
        streams.push(Stream { hosts, class, routers: (0..ROUTERS).collect(), pps, times: times.clone() });
    };
    for (nth, load) in (0..).zip(&loads) {
        send([198, 18, nth], 1..100, Class::Tcp, USUAL * TOTAL_PPS / f64::from(ROWS), &always);
        let hosts = pick(rng, &[1..200, 7..8]);
        for times in pulse.iter().chain([&flood]) {
            send([198, 18, nth], hosts.clone(), Class::Udp, load * TOTAL_PPS, times);
        }
    }
    (100..104).for_each(|nth| send([198, 18, nth], 1..100, Class::Udp, INNOCENT * TOTAL_PPS / 4.0, &always));
    send([100, 64, 200], 1..2, Class::Udp, 3.0 * OUTBOUND_PPS, &flood);
    send([100, 64, 200], 2..3, Class::Udp, 2.0 * OUTBOUND_PPS, &flood);
    send([100, 64, 100], 3..4, Class::Udp, INNOCENT * OUTBOUND_PPS, &always);
    send([198, 18, 200], 1..2, Class::Syn, 2.0 * HOST_PPS, &flood);
    send([192, 0, 2], 1..50, Class::Udp, 2.0 * UNLISTED_PPS, &flood);
    send([198, 51, 100], 1..50, Class::Udp, INNOCENT * UNLISTED_PPS, &always);

    let (troubles, edges) =
        (troubles(rng, &plan, onset), [pick(rng, &[Exports, ExportsAndPosts, Posts, Counts]); ROUTERS]);
    let raid = Raid {
        carpet_until: pulse.map_or(flood.end, |pulse| pulse.end),
        flood,
        loads,
        senders: [1, 2].map(|host| IpNet::new_assert([198, 18, 200, host].into(), 32)),
        unlisted: IpNet::new_assert([192, 0, 2, 0].into(), 24),
    };
    (Script { plan, edges, posted_at_ms: None, streams, troubles, orders: Vec::new(), end: at(END) }, raid)
}

impl Raid {
    pub(super) fn check(&self, siege: &Siege) -> Outcome {
        let mut outcome = Outcome::default();
        self.check_total(siege, &mut outcome);
        self.check_alerts(siege, &mut outcome);
        outcome.count(if siege.script.troubles.is_empty() {
            "raids without faults"
        } else {
            "raids under faults"
        });
        outcome
    }

    fn check_total(&self, siege: &Siege, outcome: &mut Outcome) {
        let (rules, customers) =
            (Vec::from_iter(siege.rules.values().filter(|it| !it.is_alert())), &siege.script.plan.customers);
        let targets =
            || format!("{:?} for {:?}", Vec::from_iter(rules.iter().map(|it| it.target())), self.loads);
        let are_right = rules
            .iter()
            .all(|it| it.customer == "acme" && it.is_for_total() && !it.filter.classes.contains(Class::Tcp));
        outcome.require("only the flood on a total gets rules", are_right, targets);
        // A row's few samples may be taken for a little more than they are.
        let fewest = (0..).find(|count| USUAL + self.loads[*count..].iter().sum::<f64>() < 0.9);
        outcome.require(
            "a total gets the fewest rules that bring it under",
            Some(rules.len()) <= fewest,
            targets,
        );
        for epoch in self.flood.start.epoch() + 4..self.carpet_until.epoch() {
            let is_acme = |host: std::net::IpAddr| {
                customers.row_around(host.into()).is_some_and(|it| it.customer == "acme")
            };
            let passed = siege.truth.sum(epoch, |it| it.dropped_by.is_none() && is_acme(it.host)).packets;
            outcome.require(
                "P1: a total is brought under its limit in time, and kept there",
                passed as f64 <= 1.03 * TOTAL_PPS,
                || {
                    format!(
                        "{passed} packets in second {} of the flood, with {}",
                        epoch - self.flood.start.epoch(),
                        targets()
                    )
                },
            );
        }
        for rule in &rules {
            check_end(rule, self.carpet_until, siege, outcome);
            self.check_record(rule, 0.0, siege, outcome);
        }
    }

    fn check_alerts(&self, siege: &Siege, outcome: &mut Outcome) {
        let [first, second] = self.senders;
        let owed = [
            (first, Level::Host, 2.0 * HOST_PPS),
            (first, Level::Outbound, 3.0 * OUTBOUND_PPS),
            (second, Level::Outbound, 2.0 * OUTBOUND_PPS),
            (self.unlisted, Level::Unlisted, 2.0 * UNLISTED_PPS),
        ];
        let kind = |rule: &Rule| (rule.target(), rule.evidence.as_ref().map(|it| it.level));
        let alerts = Vec::from_iter(siege.rules.values().filter(|it| it.is_alert()));
        let all = || format!("{:?}", Vec::from_iter(alerts.iter().map(|it| (kind(it), it.detected_at))));
        outcome.require(
            "nothing innocent gets an alert, and no flood gets two",
            alerts.len() <= owed.len(),
            all,
        );
        for (target, level, pps) in owed {
            let alert = alerts.iter().find(|it| kind(it) == (target, Some(level)));
            let is_in_time = alert.is_some_and(|it| it.detected_at <= self.flood.start.plus_ms(1500));
            outcome.require("a flood that no rule can stop gets an alert", is_in_time, all);
            let Some(alert) = alert else { continue };
            let senders = self.senders.iter().map(IpNet::addr).filter(|_| level == Level::Outbound);
            let are_named = alert.top_sources().map(|(address, _)| address).eq(senders);
            outcome.require("an outbound alert names its top sources", are_named, || {
                format!("{:?}", alert.sighting)
            });
            check_end(alert, self.flood.end, siege, outcome);
            self.check_record(alert, pps, siege, outcome);
        }
    }

    fn check_record(&self, rule: &Rule, pps: f64, siege: &Siege, outcome: &mut Outcome) {
        let totals = siege.records.iter().find(|it| it.head.id == *rule.id()).map(|it| &it.head.totals);
        // A rule that is added late has only the rest of the flood. A sighting has only some of its seconds.
        let (from, until) = (rule.detected_at.epoch(), self.flood.end.epoch() - 1);
        let covers = |(first, last)| {
            first <= from
                && last - first >= (until - from).min(8)
                && (last >= until || rule.sighting.is_some())
        };
        let is_right = totals.is_some_and(|it| {
            let is_long = it.flood.is_some_and(covers) || !siege.script.troubles.is_empty();
            is_long && (pps == 0.0 || (0.9..1.1).contains(&(it.peak.packets as f64 / pps)))
        });
        outcome
            .require("a flood's record has its size", is_right, || format!("{}: {totals:?}", rule.target()));
    }
}

fn check_end(rule: &Rule, flooded_until: Time, siege: &Siege, outcome: &mut Outcome) {
    let ended_at = rule.ending.as_ref().map_or(siege.script.end, |ending| ending.at);
    let about = || {
        format!(
            "{} on {} ended {} ms after its flood",
            rule.id(),
            rule.target(),
            ended_at.ms_since(flooded_until)
        )
    };
    // The flood's last second may be under the limit.
    outcome.require(
        "P3: a raid's rule or alert stays for 60 s after its flood",
        ended_at >= flooded_until.plus_ms(59_000),
        about,
    );
    let doubted_until =
        siege.script.troubles.iter().map(|(times, _)| times.end.plus_ms(7000)).fold(flooded_until, Time::max);
    outcome.require(
        "P3: a raid's rule or alert ends once it can be shown to be quiet",
        ended_at <= doubted_until.plus_ms(66_000),
        about,
    );
}

/// No rule's own traffic shows that the total is over its limit, since the rules leave nearly that much.
#[test]
fn a_totals_records_have_its_whole_flood_while_a_collector_is_stopped() {
    use rand::SeedableRng;

    use super::script::collector_of;

    let (mut script, raid) = draw(&mut StdRng::seed_from_u64(1));
    let scale = (1.3 - USUAL) / raid.loads.iter().sum::<f64>();
    let is_carpet =
        |it: &Stream| it.class == Class::Udp && matches!(it.hosts[0].octets(), [198, 18, ..ROWS, _]);
    for stream in script.streams.iter_mut().filter(|it| is_carpet(it)) {
        stream.pps *= scale;
        stream.routers.retain(|router| collector_of(*router) != collector_of(0));
    }
    script.end = raid.flood.end.plus_ms(15_000);
    script.troubles = vec![(at(10.0)..script.end, Trouble::Down(collector_of(0)))];
    let siege = crate::runtime(1).block_on(super::play(script, 1));
    let mut rules = siege.rules.values().filter(|it| it.is_for_total()).peekable();
    assert!(rules.peek().is_some());
    for rule in rules {
        let totals = &siege.records.iter().find(|it| it.head.id == *rule.id()).unwrap().head.totals;
        // A weak flood is proved some seconds after its onset, and its record may reach back to that.
        let (first, seconds) = (totals.flood.unwrap().0, totals.flood_seconds().unwrap() as i64);
        let begins = raid.flood.start.epoch()..=rule.detected_at.epoch() + 1;
        let ends_in_time = (first + seconds).abs_diff(raid.flood.end.epoch()) <= 1;
        assert!(begins.contains(&first) && ends_in_time, "{:?}: {totals:?}", raid.flood);
    }
}
