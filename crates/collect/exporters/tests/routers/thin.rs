//! Traffic in many lasting flows of a few packets each, which a cache cuts at the same moments.

use std::collections::BTreeMap;

use floodwall_flow::Format;

use crate::detector::{blocked_at, evidence};
use crate::mix::Dice;
use crate::rig::{Rig, Router, START};
use crate::wire::{Head, Item};

/// Each packet is of any of so many `flows`. The whole cache is sent `every` so often, eight times.
fn play(every: i64, flows: i64, rate: impl Fn(i64) -> i64) -> Rig {
    let (mut rig, mut router, mut dice) = (Rig::new([]), Router::new(Format::NetflowV9), Dice::new(flows));
    let (mut cache, mut due) = (BTreeMap::new(), 0);
    for now in 1..=8 * every {
        let (stamp, packets) = (router.uptime + now, (due + rate(now)) / 1_000);
        due = (due + rate(now)) % 1_000;
        for _ in 0..packets {
            let new = Item { number: 0, start: stamp, end: 0, input: 1, egress: false, host: 0, packets: 0 };
            let number = dice.roll(0..flows) as u32;
            let flow = cache.entry(number).or_insert(Item { number, ..new });
            (flow.end, flow.packets) = (stamp, flow.packets + 1);
        }
        if now % every == 0 {
            for batch in Vec::from_iter(std::mem::take(&mut cache).into_values()).chunks(25) {
                let head = Head { unix_ms: START + now, uptime_ms: stamp as u32, ..router.head };
                rig.run_to(now).inject(router.source, router.write(head, batch, now));
                router.count_sent(batch.len() as u32);
            }
        }
    }
    rig.run_to(9 * every);
    rig
}

#[test]
fn under_nine_tenths_of_a_limit_in_thin_flows_is_not_blocked() {
    for every in [1_300, 2_000, 5_000, 20_000] {
        for packets in [2, 4, 10, 25] {
            let rate = 10_000_000 / every;
            let rig = play(every, 10_000 / packets, |now| if now <= 3 * every { rate } else { 0 });
            let at = blocked_at(evidence(&rig), rate as f64 / 0.89);
            assert_eq!(at, None, "{packets} packets in each {every} ms");
        }
    }
}

#[test]
fn short_floods_and_weak_ones_in_thin_flows_are_blocked_as_their_records_arrive() {
    for (percent, length) in [(150, 1_000), (200, 2_000), (125, 6_000)] {
        for (flows, from) in [10, 40, 100].into_iter().flat_map(|it| [(it, 8_000), (it, 8_700), (it, 9_400)])
        {
            let rig =
                play(2_000, flows, |now| if (from..from + length).contains(&now) { percent } else { 0 });
            let at = blocked_at(evidence(&rig), 100.0);
            assert!(at.is_some_and(|at| at < from + length + 2_000), "{percent}%, {flows} flows from {from}");
        }
    }
}
