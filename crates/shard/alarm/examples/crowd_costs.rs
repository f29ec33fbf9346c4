//! Times one replica's detector on 20,000 victims whose floods all begin within a second, through 16 collectors.
//!
//! The alarms are made first, and then played to a new detector by themselves. Proofs become rules, whose drops stay in the
//! export. Run it with `--release`.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;

use floodwall_alarm::{Detector, Forwarder};
use floodwall_model::*;
use floodwall_sketch::{Sample, Treatment};
use floodwall_wire::alarm::{Alarm, Description};
use ipnet::IpNet;

const START: Time = Time(1_800_000_000_000);
const VICTIMS: u32 = 20_000;
const COLLECTORS: u16 = 16;
const TICK_MS: i64 = 25;
const RULES_MS: i64 = 200;

/// Each row has ten, in ten subnets.
fn victim(nth: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(96 << 24 | (nth / 10) << 12 | (nth % 10) << 8)
}

fn plans() -> Plans {
    let limit = |pps| Limit { pps, bps: u64::MAX };
    let row = |nth| Row {
        customer: format!("customer {nth}"),
        prefix: IpNet::new_assert(victim(10 * nth).into(), 20),
        limits: Limits {
            host: limit(100_000),
            subnet: limit(500_000),
            prefix: limit(5_000_000),
            ..Limits::NONE
        },
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Default::default(),
    };
    let (name, peer, http) = ("a".into(), String::new(), String::new());
    let replica =
        Member { name, role: Role::Aggregator, peer, http, shard: Some(0), key_generation: 0, edge: None };
    let collector = |nth: u16| Member {
        name: nth.to_string().into(),
        role: Role::Collector,
        shard: None,
        ..replica.clone()
    };
    let members = (0..COLLECTORS).map(collector).chain([replica.clone()]).collect();
    let customers = Vec::from_iter((0..VICTIMS / 10).map(row)).into();
    Plans::new(Arc::new(Plan {
        version: 1,
        from: 0,
        customers,
        shards: 1,
        members,
        policy: Policy::default(),
    }))
}

/// One collector's part of a tick in which each victim whose flood has begun gets 200 samples a second.
fn flood(forwarder: &mut Forwarder, collector: u16, now: Time, random: &mut fastrand::Rng) {
    let begun = now.ms_since(START).clamp(0, 1000) as u32 * VICTIMS / 1000;
    for router in 0..7 {
        forwarder.begin(u64::from(collector) * 7 + router, now, now);
        for _ in 0..begun * 5 / 7 / u32::from(COLLECTORS) {
            let headers = Headers {
                protocol: Some(Protocol::Udp),
                src: Some(Ipv4Addr::from_bits(random.u32(..)).into()),
                src_port: Some(random.u16(20_000..)),
                dst_port: Some(443),
                length: Some(500),
                ..Headers::default()
            };
            forwarder.add(&Sample {
                dst: victim(random.u32(..begun) * 7919 % VICTIMS).into(),
                class: Class::Udp,
                treatment: Treatment::Evidence,
                shape: headers.into(),
                protocol_unknown: false,
                is_rest: false,
                print: Default::default(),
                slack: Slack::NONE,
                start: now,
                end: now,
                packets: 1,
                bytes: 500,
                rate: 1000,
            });
        }
    }
}

/// A detector, and the rules that its proofs have made.
struct Replica {
    detector: Detector,
    filters: BTreeMap<IpNet, Filter>,
    version: u64,
}

impl Replica {
    fn new() -> Self {
        Self { detector: Detector::new(plans(), START.plus_ms(-5000)), filters: BTreeMap::new(), version: 0 }
    }

    fn take_in(&mut self, now: Time, alarms: &[(u16, Alarm)]) {
        let Self { detector, filters, version } = self;
        detector.handle_time(now);
        for (collector, alarm) in alarms {
            detector.handle_alarm(*collector, alarm, alarm.answered.first().map(|(_, number)| *number));
        }
        let found = Vec::from_iter((0..3).flat_map(|_| detector.poll_crossings()));
        for crossing in &found {
            let mut filter = Filter::dropping("rule".into(), crossing.target);
            filter.set_matching(crossing.matching());
            filters.insert(crossing.target, filter);
        }
        *version += 1;
        detector.change_rules(&Vec::from_iter(found.iter().map(|it| (it.target, Some(it.classes)))));
        detector.change_filters(*version, found.iter().map(|it| (it.target, filters.get(&it.target))));
    }
}

fn record() -> Vec<(Time, Vec<(u16, Alarm)>)> {
    let (plans, began, mut random) = (plans(), START.plus_ms(-5000), fastrand::Rng::with_seed(1));
    let mut replica = Replica::new();
    let mut forwarders =
        Vec::from_iter((0..COLLECTORS).map(|nth| Forwarder::new(plans.clone(), nth.into(), began)));
    let tick = |now: Time| {
        let mut alarms = Vec::new();
        for (collector, forwarder) in (0..).zip(&mut forwarders) {
            if now.0 % RULES_MS == 0 {
                forwarder.set_filters(replica.version, replica.filters.values());
            }
            flood(forwarder, collector, now, &mut random);
            forwarder.poll_alarms(Instant(now.0 * 1000), now, |_, alarm| alarms.push((collector, alarm)));
        }
        replica.take_in(now, &alarms);
        if let Some(watch) = replica.detector.poll_watch() {
            forwarders.iter_mut().for_each(|it| it.handle_watch(&"a".into(), &watch));
        }
        (now, alarms)
    };
    (1..=10_000 / TICK_MS).map(|nth| began.plus_ms(nth * TICK_MS)).map(tick).collect()
}

fn descriptions(alarm: &Alarm) -> impl Iterator<Item = Description> {
    alarm.looks.iter().flat_map(|it| it.descriptions.iter()).filter_map(|it| it.unpack())
}

#[inline(never)]
fn replay(ticks: &[(Time, Vec<(u16, Alarm)>)]) {
    let mut replica = Replica::new();
    for half in ticks.chunks(20) {
        let began = std::time::Instant::now();
        for (now, alarms) in half {
            replica.take_in(*now, alarms);
            replica.detector.poll_watch();
        }
        let (took, filters) = (began.elapsed(), replica.filters.values());
        let count =
            |of: fn(&Alarm) -> usize| half.iter().flat_map(|it| &it.1).map(|it| of(&it.1)).sum::<usize>();
        if half[0].0 > START {
            println!(
                "to {} ms: {} signs, {} sums, {} totals, {} descriptions ({} of the past) with {} specimens, and {} proofs in {took:.0?}; {} rules take all UDP",
                half[19].0.ms_since(START),
                count(Alarm::sign_count),
                count(Alarm::sum_count),
                count(|alarm| alarm.totals.len()),
                count(|alarm| descriptions(alarm).count()),
                count(|alarm| descriptions(alarm).filter(|it| it.reach.is_some()).count()),
                count(|alarm| descriptions(alarm).map(|it| it.specimens.len()).sum()),
                replica.detector.take_new_proofs(),
                filters.filter(|it| it.answering().any(|it| it == Selector::whole(Protocol::Udp))).count(),
            );
        }
    }
}

fn main() {
    replay(&record());
}
