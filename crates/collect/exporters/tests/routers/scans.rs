//! Faultless IPFIX caches that wait an uneven time after each scan, so that the scans wander through the second.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_flow::Format;

use crate::detector::blocked_at;
use crate::mix::Dice;
use crate::mixes::for_each_seed;
use crate::rig::{Counted, Rig, Router, START};
use crate::wire::{Head, Item, VICTIM};

const BURSTS: i64 = 12;

/// A cache with these timeouts, which is first scanned when it is `due`. `traffic` gives the host and the port of each packet
/// in a hundredth of a second.
fn play(
    (active, idle): (i64, i64),
    (mut due, mut pause): (i64, impl FnMut() -> i64),
    ticks: Range<i64>,
    traffic: impl Fn(i64, &mut dyn FnMut(i64, i64)),
) -> Rig {
    let (mut rig, mut router) = (Rig::new([]), Router::new(Format::Ipfix));
    router.head.options = Some((1_000, (active / 1_000) as u16));
    let mut flows = BTreeMap::new();
    for tick in ticks {
        let now = START + 10 * tick;
        traffic(tick, &mut |host, port| {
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
        });
        if 10 * tick >= due {
            due = 10 * tick + pause();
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
    rig
}

fn check_blocked(rig: &Rig, hosts: Range<i64>, worth: f64) -> Result<(), String> {
    let is_missed = |host: &i64| {
        let own = rig.counted.iter().filter(|it| it.host == (VICTIM + *host as u64) as u16 && it.is_evidence);
        blocked_at(own.map(Counted::evidence).collect(), worth).is_none()
    };
    let missed = Vec::from_iter(hosts.filter(is_missed));
    if missed.is_empty() { Ok(()) } else { Err(format!("missed {missed:?}")) }
}

/// Hosts get 1.5 times their limit for a second, one after another, in single packets or flows of six or both.
pub(crate) fn check_bursts(dice: &mut Dice) -> Result<(), String> {
    let (active, idle) = dice.pick(&[(5_000, 1_000), (5_000, 1_000), (1_000, 1_000), (10_000, 3_000)]);
    let (scan, jitter) = dice.pick(&[(1_000, 200), (1_000, 200), (1_000, 400), (1_000, 50), (500, 200)]);
    let scans = (500 + dice.roll(0..1_000), || dice.roll(scan - jitter..scan + jitter));
    let rig = play((active, idle), scans, 50..3_200 + idle / 10, |tick, sample| {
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
    });
    check_blocked(&rig, 0..BURSTS, 400.0).map_err(|why| format!("{why}: {:?}", (active, idle, scan, jitter)))
}

/// A cache has had only single packets, which leave in order. Then sixteen hosts get short floods, one after another, and half
/// of those are in flows that meet the active timeout.
pub(crate) fn check_first_disorder(dice: &mut Dice) -> Result<(), String> {
    let began = 200 + dice.roll(0..100);
    let scans = (0, || dice.roll(600..1_400));
    let rig = play((1_000, 1_000), scans, began..began + 4_600, |tick, sample| {
        sample(100, tick);
        for host in 0..16 {
            let (ticks, each) = [(100, 3), (200, 4)][host as usize % 2];
            if (0..ticks).contains(&(tick - began - 1_200 - 173 * host)) {
                let flows = [60, 9_999][host as usize / 2 % 2];
                (0..each).for_each(|packet| sample(host, (tick * each + packet) % flows));
            }
        }
    });
    check_blocked(&rig, 0..16, 200.0)
}

#[test]
fn floods_that_first_put_a_cache_out_of_order_are_blocked() {
    for_each_seed(0..200, check_first_disorder);
}

/// Their first six scans were as even as a timer's, by chance.
#[test]
fn floods_are_blocked_behind_a_cache_that_began_like_a_timer() {
    for_each_seed([408, 595, 1_349, 600_003_674, 600_007_315].into_iter(), check_first_disorder);
}

#[test]
fn bursts_are_blocked_behind_a_cache_whose_scans_wander() {
    for_each_seed((0..100).chain([348, 374, 479]), check_bursts);
}
