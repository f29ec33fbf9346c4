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
    /// So many packets in a row are of one flow.
    train: i64,
}

impl Cache {
    fn all(every: &[i64], packets: &[i64], phase: Option<i64>) -> impl Iterator<Item = Self> {
        iproduct!(every, packets, [true, false]).map(move |(&every, &packets, is_paced)| Self {
            every,
            packets,
            is_paced,
            phase,
            train: 1,
        })
    }

    fn send(self, shard: &mut Shard, rate: i64, during: Range<i64>) {
        let mut records = BTreeMap::new();
        let flows = rate * self.every / 1000 / self.packets;
        let mut flow = 0;
        for nth in 0..(during.end - during.start) * rate / 1000 {
            let at = during.start + nth * 1000 / rate;
            if nth % self.train == 0 {
                flow = if self.is_paced {
                    nth / self.train % flows
                } else {
                    shard.random.random_range(0..flows)
                };
            }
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
        cache.send(&mut shard, 500, 0..2 * cache.every);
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

/// Senders at 0.85 times a limit take turns, and each has two trains of so many packets in a cut. Senders whose packets come evenly
/// between the same first and last ones send the same records, and are over the limit.
#[test]
fn flows_that_come_in_trains_equal_even_ones_which_are_blocked() {
    for train in [1, 2, 11] {
        let mut shard = behind_one_router(1000);
        let cache = Cache { every: 5000, packets: 2 * train, is_paced: true, phase: Some(0), train };
        cache.send(&mut shard, 850, 0..15_000);
        let evenly = |(_, it): &(_, Sample)| {
            let (start, length, gaps) = (it.start.0, it.end.ms_since(it.start), it.packets as i64 - 1);
            (0..=gaps).map(move |nth| start + nth * length / gaps.max(1))
        };
        let mut times = Vec::from_iter(shard.samples.iter().flat_map(evenly));
        times.sort_unstable();
        let is_over = times.windows(1001).any(|packets| packets[1000] - packets[0] < 1000);
        assert_eq!([is_over, !shard.play().is_empty()], [train > 1; 2], "trains of {train}");
    }
}

/// Senders join at an even rate for ten seconds, and each sends evenly for ten. That is 1.5 times the limit for over a second.
/// Had each sent half of its packets as it began and half as it ended, the same records would be an even 0.85 times.
#[test]
fn a_flood_that_rises_and_falls_is_blocked_though_trains_give_the_same_records() {
    for packets in [10, 20, 22, 100] {
        let (mut shard, senders) = (behind_one_router(1000), 17_000 / packets);
        for start in (0..senders).map(|nth| START.plus_ms(nth * 10_000 / senders)) {
            let (first, end, packets) =
                (sample(victim()[0], Udp, start), start.plus_ms(10_000), packets as u64);
            shard
                .samples
                .push((START.plus_ms(20_000), Sample { end, packets, bytes: 500 * packets, ..first }));
        }
        assert_eq!(shard.play_until(20_500).len(), 1, "flows of {packets}");
    }
}

#[test]
fn a_burst_is_blocked_that_needs_the_thin_flows_beside_it_to_cross_the_limit() {
    for (packets, usual) in iproduct!([4, 8, 20], [500, 700, 850]) {
        let mut shard = behind_one_router(1000);
        let cache = Cache { every: 10_000, packets, is_paced: true, phase: Some(0), train: 1 };
        cache.send(&mut shard, usual, 0..20_000);
        Cache { every: 1000, packets: 1, ..cache }.send(&mut shard, 1500 - usual, 15_000..16_000);
        assert_eq!(shard.play_until(20_500).len(), 1, "{usual} in flows of {packets}");
    }
}
