//! One replica's core while a second thread counts, among routers that all export twice.

use floodwall_aggregator::{Metrics, Now, Output, Replica, Rush};
use floodwall_fakes::member;
use floodwall_model::{Class, Count, Instant, NodeName, Plans, Role, Shape, Slack, Time};
use floodwall_sketch::{Sample, Sketch, Sketcher, Treatment};
use floodwall_wire::alarm::Alarm;
use floodwall_wire::delta::{Close, Delta};
use floodwall_wire::dual::{Clues, Exports, Parcel, Source, Stamp, Stretch};
use floodwall_wire::query::Status;
use floodwall_wire::replica::Exchange;

use crate::harness::{plan, victim};

const START: Time = Time(1_800_000_000_000);
/// Each two have the same routers, which send one record in each period.
const COLLECTORS: u64 = 40;
const ROUTERS_EACH: u64 = 4;
const PERIOD_MS: i64 = 100;

fn at(ms: i64) -> Now {
    Now { instant: Instant((100_000 + ms) * 1000), time: START.plus_ms(ms) }
}

fn sources(collector: u64) -> impl Iterator<Item = Source> {
    (1..=ROUTERS_EACH).map(move |nth| collector / 2 * ROUTERS_EACH + nth)
}

fn hash(source: Source, time: Time) -> u64 {
    xxhash_rust::xxh3::xxh3_64([source, time.0 as u64].map(u64::to_le_bytes).as_flattened())
}

fn alarm(collector: u64, time: Time) -> Alarm {
    let clues = sources(collector).map(|source| Clues {
        source,
        exporter: [10, 0, 0, source as u8].into(),
        sent: Stretch { from: time, to: time },
        is_new: false,
        group: None,
        clock_offset: 0,
        machine: Default::default(),
        numbers: [0; 2],
        records: Default::default(),
        numbered: None,
        datagram: None,
        run: None,
        series: vec![(hash(source, time), Stamp::Unix(time.0 as u32))].into(),
        singles: Default::default(),
        trail: Vec::new(),
    });
    let sequence = (time.ms_since(START) / PERIOD_MS) as u32;
    Alarm { sequence, read_at: time, clues: clues.collect(), ..Alarm::default() }
}

fn sketch(sketcher: &mut Sketcher, time: Time) -> Sketch {
    sketcher.add(&Sample {
        dst: victim().addr(),
        class: Class::Udp,
        treatment: Treatment::Evidence,
        shape: Shape::UNKNOWN,
        protocol_unknown: false,
        is_rest: false,
        print: Default::default(),
        slack: Slack::NONE,
        start: time,
        end: time,
        packets: 1,
        bytes: 100,
        rate: 1,
    });
    sketcher.take_all().remove(0).1
}

fn delta(collector: u64, time: Time, sketch: &Sketch) -> Delta {
    let parcels = sources(collector).map(|source| Parcel {
        source,
        exporter: [10, 0, 0, source as u8].into(),
        since: START,
        sent: Stretch { from: time, to: time },
        prints: vec![hash(source, time) as u32 & !1],
        sketches: vec![sketch.clone()],
    });
    let (epoch, records) = (time.epoch() - 2, 10 * ROUTERS_EACH);
    let total = Count { records, packets: records, bytes: 100 * records };
    let close = Close { epoch, plan: 1, total, gaps: Vec::new(), is_never_whole: false, precision_ms: 0 };
    Delta {
        incarnation: 0,
        sequence: (time.ms_since(START) / PERIOD_MS) as u64,
        kept: Default::default(),
        read_at: time,
        first_window: START.epoch(),
        seen_through: time,
        sketched_through: time.epoch() - 1,
        closed_through: epoch,
        sketches: Vec::new(),
        exports: Exports { folded: Vec::new(), parcels: parcels.collect() },
        outlook: Vec::new(),
        closes: Vec::from_iter((time.0 % 1000 == 0 && epoch >= START.epoch()).then_some(close)),
        attributions: Vec::new(),
        groups: Vec::new(),
    }
}

#[test]
fn however_far_the_second_thread_gets_in_each_round_every_router_counts_once() {
    let names = Vec::from_iter((0..COLLECTORS).map(|nth| NodeName::from(format!("{nth:02}"))));
    let mut plan = plan();
    plan.members.retain(|member| ["a", "b"].contains(&&*member.name));
    plan.members.extend(names.iter().map(|name| member(name, Role::Collector, None)));
    let (plans, mut rush) = (Plans::new(plan.into()), Rush::default());
    let mut sketcher = Sketcher::new(plans.clone());
    let mut replica = Replica::new("a".into(), 0, plans, Metrics::default(), at(0));
    for now in (0..20_000).step_by(PERIOD_MS as usize).map(at) {
        let sketch = sketch(&mut sketcher, now.time);
        for (name, collector) in names.iter().zip(0..) {
            rush.push_alarm(name.clone(), alarm(collector, now.time));
            rush.push_delta(name.clone(), delta(collector, now.time, &sketch), now.instant);
        }
        replica.handle_alarms(&mut rush, now);
        replica.detect_beside(&mut rush, now);
        replica.handle_tick(now);
        while let Some(output) = replica.poll_output() {
            // Its sibling is just like it.
            if let Output::Sibling(_, beat @ Exchange::Beat(_)) = output {
                replica.handle_sibling(&"b".into(), beat, now);
            }
        }
    }
    for epoch in START.epoch() + 3..START.epoch() + 15 {
        let (standing, counts) = replica.window(epoch, at(19_900)).unwrap();
        let found = (standing.status, counts.sum().total.records);
        assert_eq!(found, (Status::Complete, 10 * ROUTERS_EACH * COLLECTORS / 2), "{epoch}");
    }
}
