//! Even traffic in many flows of a few packets each.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_model::Class::Udp;
use floodwall_sketch::Sample;
use itertools::iproduct;
use rand::prelude::*;

use crate::rig::*;
use crate::slack::behind_one_router;

#[derive(Clone, Copy, Debug)]
struct Cache {
    /// How often it cuts each flow, and how many packets a flow then has on average.
    every: i64,
    packets: i64,
    /// The senders take turns. Otherwise each packet is of any flow.
    is_paced: bool,
    /// When in each period it cuts all flows. Otherwise each has a moment of its own.
    phase: Option<i64>,
}

impl Cache {
    fn all(every: &[i64], packets: &[i64], phase: Option<i64>) -> impl Iterator<Item = Self> {
        iproduct!(every, packets, [true, false]).map(move |(&every, &packets, is_paced)| Self {
            every,
            packets,
            is_paced,
            phase,
        })
    }

    fn send(self, shard: &mut Shard, rate: i64, during: Range<i64>) {
        let mut records = BTreeMap::new();
        let flows = rate * self.every / 1000 / self.packets;
        for nth in 0..(during.end - during.start) * rate / 1000 {
            let at = during.start + nth * 1000 / rate;
            let flow = if self.is_paced { nth % flows } else { shard.random.random_range(0..flows) };
            let cut = at + self.every - (at - self.phase.unwrap_or(flow * 7919)).rem_euclid(self.every);
            let new = Sample { packets: 0, bytes: 0, ..sample(victim()[0], Udp, START.plus_ms(at)) };
            let record = records.entry((cut, flow)).or_insert(new);
            (record.end, record.packets, record.bytes) = (new.end, record.packets + 1, record.bytes + 500);
        }
        shard.samples.extend(records.into_iter().map(|((cut, _), record)| (START.plus_ms(cut), record)));
    }
}

#[test]
fn under_nine_tenths_of_a_limit_in_thin_flows_is_not_blocked() {
    for cache in Cache::all(&[700, 1300, 2000, 5000, 20_000], &[2, 3, 4, 10, 25], Some(0)) {
        for caution in [0, 425] {
            let mut shard = behind_one_router(1000);
            cache.send(&mut shard, 890, 0..3 * cache.every);
            shard.samples.iter_mut().for_each(|(_, sample)| sample.slack.caution_ms[1] = caution);
            assert_eq!(targets(&shard.play()), [""; 0], "{cache:?} with {caution} ms of caution");
        }
    }
}

#[test]
fn one_routers_old_heap_of_thin_flows_adds_nothing_to_anothers_traffic() {
    for cache in Cache::all(&[60_000], &[2, 4], Some(0)) {
        let mut shard = behind_one_router(200);
        cache.send(&mut shard, 110, 0..120_000);
        Cache { phase: Some(25_000), ..cache }.send(&mut shard, 68, 0..120_000);
        assert_eq!(targets(&shard.play()), [""; 0], "{cache:?}");
    }
}

#[test]
fn a_weak_flood_in_thin_flows_is_blocked_by_its_first_cut() {
    for (cache, percent) in iproduct!(Cache::all(&[5000, 10_000, 30_000], &[2, 3, 8], Some(0)), [115, 130]) {
        let mut shard = behind_one_router(400);
        cache.send(&mut shard, 4 * percent, 0..cache.every);
        assert_eq!(shard.play_until(cache.every + 500).len(), 1, "{percent}%: {cache:?}");
    }
}

/// Its first packets have all been exported only a period after them.
#[test]
fn a_weak_flood_in_thin_flows_that_are_cut_in_turn_is_blocked_as_its_records_prove_it() {
    for cache in Cache::all(&[2000, 10_000, 60_000], &[2, 3, 8], None) {
        let mut shard = behind_one_router(400);
        cache.send(&mut shard, 480, 0..2 * cache.every);
        assert_eq!(shard.play_until(cache.every * 11 / 10 + 1500).len(), 1, "{cache:?}");
    }
}

#[test]
fn short_floods_in_thin_flows_are_blocked_as_their_records_arrive() {
    let caches =
        [Some(0), None].into_iter().flat_map(|phase| Cache::all(&[1000, 2000], &[2, 3, 8, 30], phase));
    let floods = [(150, 1000), (200, 2000), (125, 6000)];
    for case @ (cache, (percent, length), from) in iproduct!(caches, floods, [2000, 2700, 3400]) {
        let mut shard = behind_one_router(100);
        cache.send(&mut shard, percent, from..from + length);
        assert_eq!(shard.play_until(from + length + cache.every + 100).len(), 1, "{case:?}");
    }
}

/// Eight hosts take their subnet to twice its limit or more.
#[test]
fn thin_flows_get_their_subnet_blocked_only_if_its_hosts_are_under_their_limits() {
    let mut wrong = Vec::new();
    for case @ (cache, rate) in iproduct!(Cache::all(&[1000, 5000], &[2, 4, 30], Some(0)), [340, 520, 800]) {
        let mut shard = Shard::with_collectors(vec![row("10.1.0.0/16", [400, 1360, 1 << 20])], 1);
        for host in &hosts("10.1.2.0/24")[..8] {
            let first = shard.samples.len();
            cache.send(&mut shard, rate, 0..cache.every + 3000);
            shard.samples[first..].iter_mut().for_each(|(_, sample)| sample.dst = *host);
        }
        let lengths =
            Vec::from_iter(shard.play_until(cache.every + 2700).iter().map(|it| it.target.prefix_len()));
        if lengths != if rate < 400 { vec![24] } else { vec![32; 8] } {
            wrong.push((case, lengths));
        }
    }
    assert!(wrong.is_empty(), "{wrong:?}");
}
