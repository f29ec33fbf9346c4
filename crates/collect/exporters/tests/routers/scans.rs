//! Faultless IPFIX caches that wait an uneven time after each scan, so that the scans wander through the second.

use std::collections::BTreeMap;

use floodwall_flow::Format;

use crate::detector::blocked_at;
use crate::mix::Dice;
use crate::mixes::for_each_seed;
use crate::rig::{Counted, Rig, Router, START};
use crate::wire::{Head, Item, VICTIM};

const BURSTS: i64 = 12;

/// Hosts get 1.5 times their limit for a second, one after another, in single packets or flows of six or both.
pub(crate) fn check_bursts(dice: &mut Dice) -> Result<(), String> {
    let (active, idle) = dice.pick(&[(5_000, 1_000), (5_000, 1_000), (1_000, 1_000), (10_000, 3_000)]);
    let (scan, jitter) = dice.pick(&[(1_000, 200), (1_000, 200), (1_000, 400), (1_000, 50), (500, 200)]);
    let (mut rig, mut router) = (Rig::new([]), Router::new(Format::Ipfix));
    router.head.options = Some((1_000, (active / 1_000) as u16));
    let (mut flows, mut due) = (BTreeMap::new(), 500 + dice.roll(0..1_000));
    for tick in 50..3_200 + idle / 10 {
        let now = START + 10 * tick;
        let mut sample = |host: i64, port: i64| {
            let new = Item {
                number: 0,
                start: now,
                end: now,
                input: 1,
                egress: false,
                host: host as u64,
                packets: 0,
            };
            let flow = flows.entry((host, port)).or_insert(new);
            (flow.end, flow.packets) = (now, flow.packets + 1);
        };
        sample(100, tick);
        sample(101, tick % (1 + tick / 10).min(50));
        for host in (0..BURSTS).filter(|host| (0..100).contains(&(tick - 1_200 - 117 * host))) {
            let thin = [0, 6, 3][host as usize % 3];
            for packet in 0..6 {
                sample(
                    host,
                    if packet < thin { (tick * thin + packet) % (thin * 100 / 6) } else { tick * 6 + packet },
                );
            }
        }
        if 10 * tick >= due {
            due = 10 * tick + dice.roll(scan - jitter..scan + jitter);
            let is_due = |_: &_, flow: &mut Item| now - flow.start >= active || now - flow.end >= idle;
            let mut leaving = Vec::from_iter(flows.extract_if(.., is_due).map(|(_, flow)| flow));
            leaving.sort_by_key(|flow| flow.start);
            for batch in leaving.chunks(25) {
                let datagram = router.write(Head { unix_ms: now, ..router.head }, batch, 10 * tick);
                rig.run_to(10 * tick).inject(router.source, datagram);
                router.count_sent(batch.len() as u32);
            }
        }
    }
    let is_missed = |host: &i64| {
        let own = rig.counted.iter().filter(|it| it.host == (VICTIM + *host as u64) as u16 && it.is_evidence);
        blocked_at(own.map(Counted::evidence).collect(), 400.0).is_none()
    };
    let missed = Vec::from_iter((0..BURSTS).filter(is_missed));
    if missed.is_empty() {
        Ok(())
    } else {
        Err(format!("missed {missed:?}: {:?}", (active, idle, scan, jitter)))
    }
}

#[test]
fn bursts_are_blocked_behind_a_cache_whose_scans_wander() {
    for_each_seed(0..100, check_bursts);
}

#[test]
#[should_panic(expected = "2 failed")]
fn known_issue_one_second_is_blocked_behind_any_cache_whose_scans_wander() {
    for_each_seed([348, 374].into_iter(), check_bursts);
}
