//! Records that arrive after their row has changed shards, for seconds in which it had not.

use std::sync::Arc;

use floodwall_alarm::{Detector, Forwarder};
use floodwall_model::*;
use floodwall_sketch::Sample;
use ipnet::IpNet;

use crate::rig::*;

const ROW: &str = "10.1.0.0/16";

/// The row begins on the first of three shards, and goes to each of `moves` in its second.
fn plans(moves: &[(Epoch, ShardId)]) -> Plans {
    let member = |shard: ShardId| {
        let (name, peer, http) = (shard.to_string().into(), String::new(), String::new());
        Member { name, role: Role::Aggregator, peer, http, shard: Some(shard), key_generation: 0, edge: None }
    };
    let plan = |version, from, shard| {
        let (customers, members) = (vec![row(ROW, [100, 1000, 4000])].into(), (0..3).map(member).collect());
        let mut plan = Plan { version, from, customers, shards: 3, members, policy: Policy::default() };
        plan.move_rows([Place::whole(ROW.parse().unwrap(), shard)]);
        Arc::new(plan)
    };
    let mut plans = Plans::new(plan(1, 0, 0));
    (2..).zip(moves).for_each(|(n, (second, shard))| plans.push(plan(n, START.epoch() + second, *shard)));
    plans
}

/// Every shard reads `target`. A flow of `samples` a second lasts from second 1 to 9, and is exported in second 80. Returns
/// what each shard has seen of second 5, and the shards that have sent a crossing.
fn play(
    plans: &Plans,
    target: IpNet,
    samples: u64,
    restarts: bool,
    takes_totals: bool,
) -> ([u64; 3], Vec<ShardId>) {
    let mut forwarder = Forwarder::new(plans.clone(), 1, START);
    let mut detectors = [0, 1, 2].map(|_| Detector::new(plans.clone(), START));
    for detector in &mut detectors {
        detector.set_rules(&[(target, Class::Udp.into())].into());
        detector.set_read([target].into());
    }
    let mut crossed = Vec::new();
    for ms in (100..82_000).step_by(100) {
        let now = START.plus_ms(ms);
        if restarts && ms == 75_000 {
            forwarder = Forwarder::new(plans.clone(), 2, now);
        }
        for (shard, detector) in (0..).zip(&mut detectors) {
            detector.handle_time(now);
            detector.poll_watch();
            let mut watch = detector.whole_watch();
            watch.totalled = Vec::from_iter(takes_totals.then_some((target, Class::Udp.into())));
            forwarder.handle_watch(&ShardId::to_string(&shard).into(), &watch);
        }
        if ms == 80_000 {
            let (start, end, packets) = (START.plus_ms(1000), START.plus_ms(9000), 8 * samples);
            forwarder.begin(1, now, now);
            forwarder.add(&Sample { start, end, packets, ..sample(victim()[0], Class::Udp, end) });
        }
        forwarder.poll_alarms(Instant(ms * 1000), now, |shard, alarm| {
            detectors[usize::from(shard)].handle_alarm(0, &alarm, alarm.answered.first().map(|(_, it)| *it));
        });
        for (shard, detector) in (0..).zip(&mut detectors) {
            crossed.extend(detector.poll_crossings().first().map(|_| shard));
        }
    }
    crossed.dedup();
    let seen = |detector: Detector| {
        let seen = detector.reading(target, START.epoch() + 5).in_second;
        seen.iter().map(|(_, volume)| volume.packets / u64::from(RATE)).sum()
    };
    (detectors.map(seen), crossed)
}

#[test]
fn a_late_record_counts_once_at_each_shard_that_had_its_target_in_its_time() {
    let cases: [(&[_], _); 6] = [
        (&[(10, 1)], [70, 70, 0]),
        (&[(0, 1)], [0, 70, 0]),
        (&[(70, 1)], [70, 70, 0]),
        (&[(10, 1), (14, 0)], [70, 0, 0]),
        (&[(4, 1), (14, 2)], [70, 70, 70]),
        (&[(3, 1), (5, 0), (7, 1), (14, 2)], [70, 70, 70]),
    ];
    for ((moves, seen), target) in itertools::iproduct!(cases, ["10.1.2.3/32", "10.1.2.0/24", ROW]) {
        for (restarts, takes_totals) in [(false, false), (true, false), (false, true)] {
            let (actual, _) = play(&plans(moves), target.parse().unwrap(), 70, restarts, takes_totals);
            assert_eq!(actual, seen, "{target} {moves:?} {restarts} {takes_totals}");
        }
    }
}

#[test]
fn a_late_record_proves_a_flood_only_at_the_shard_that_has_its_target_now() {
    assert_eq!(play(&plans(&[(10, 1)]), victim()[0].into(), 400, false, false), ([400, 400, 0], vec![1]));
}
