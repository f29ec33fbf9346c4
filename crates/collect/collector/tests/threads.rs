//! A collector that spreads its work over threads sends what it would send with one.

use std::net::SocketAddr;
use std::sync::Arc;

use floodwall_collector::Received;
use floodwall_collector::offline::Offline;
use floodwall_model::{Instant, Plan, Plans, Policy, Time};
use floodwall_traffic::{Generator, Scenario, World};
use floodwall_wire::alarm::Watch;

const START: Time = Time(1_800_000_000_000);
const SCENARIO: &str = r#"
seconds = 6
network = { customers = 20, addresses = 2000 }
routers = { count = 3, records_per_second = 100_000, formats = ["ipfix", "v9", "sflow"], flow_ms = 1000, long_share = 0.1 }

[[flood]]
count = 3
start = 1
seconds = 4
"#;

#[test]
fn alarms_and_deltas_are_the_same_on_several_threads_as_on_one_across_a_new_plan() {
    let world = Arc::new(World::new(Scenario::parse(SCENARIO).unwrap()).unwrap());
    let plan = |version, from, trusted: &str| {
        let policy =
            Policy { trusted: [trusted.parse().unwrap()].into_iter().collect(), ..Policy::default() };
        let (customers, members) = (world.customers().clone(), Default::default());
        Arc::new(Plan { version, from, customers, shards: 2, members, policy })
    };
    let mut plans = Plans::new(plan(1, 0, "192.0.2.0/24"));
    plans.push(plan(2, START.epoch() + 3, "0.0.0.0/1"));
    let start = world.floods().iter().map(|it| (it.target, Time(i64::MAX))).collect();
    let (watch, replica) = (Watch { start, ..Watch::default() }, "replica".into());
    let [mut one, mut several] = [(); 2].map(|()| Offline::new(plans.clone(), START));
    let (mut generator, mut sent) = (Generator::new(world.clone(), START, 0..3), [0; 2]);
    // The new plan begins in the middle of a read.
    for now in (70..6_000).step_by(70) {
        let mut datagrams = Vec::new();
        for at in (now - 60..=now).step_by(10).map(|ms| START.plus_ms(ms)) {
            generator
                .tick(at, |it| datagrams.push((SocketAddr::from((it.source, 999)), it.bytes.to_vec(), at)));
        }
        let received = datagrams.iter().map(|(source, payload, at)| Received {
            source: *source,
            payload,
            arrived: Instant(at.0 * 1000),
            drops: 0,
        });
        for collector in [&mut one, &mut several] {
            collector.handle_ack(&replica);
            if now == 1_400 {
                collector.handle_watch(&replica, &watch);
            }
        }
        let expected = one.tick_for_frames(START.plus_ms(now), received.clone());
        several.read_beside_lanes(START.plus_ms(now), received);
        let frames = several.tick_for_frames(START.plus_ms(now), std::iter::empty());
        for (kind, (expected, frames)) in expected.iter().zip(frames).enumerate() {
            assert!(expected.iter().map(|it| &it.0).eq(frames.iter().map(|it| &it.0)), "{kind} at {now} ms");
            sent[kind] += frames.iter().map(|it| it.0.len()).sum::<usize>();
        }
    }
    assert!(sent.iter().all(|bytes| *bytes > 10_000), "{sent:?}");
}
