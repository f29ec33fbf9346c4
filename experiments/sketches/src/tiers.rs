//! Sixty of a cluster's collectors send to the shards, either directly or through mergers. No network is involved.
//!
//! The tier is given the benefit of every doubt. A merger pays only for decoding, sorting and summing its group's
//! entries, and not for encoding them. What it sends on is made by one sketcher that sees all the group's records
//! and has the group's whole share of the error bound, which no real merger could better.

use std::hint::black_box;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use floodwall_detect::Traffic;
use floodwall_model::{ShardId, Time};
use floodwall_sketch::{Block, Sample, Sketcher, Tally};

use crate::load::{COLLECTORS, Load, START, TICK_MS};

const DELTA_MS: i64 = 100;
const MEASURED_FROM_MS: i64 = 1000;
const END_MS: i64 = 4000;
/// How many collectors feed one merger. One is the design without a tier.
const GROUPS: [usize; 3] = [1, 20, 60];

#[derive(Default)]
struct Cost {
    entries: usize,
    bytes: usize,
    merger: Duration,
    replica: Duration,
}

struct Design {
    group: usize,
    senders: Vec<Sketcher>,
    shards: Vec<Traffic>,
    cost: Cost,
}

impl Design {
    fn new(load: &Load, times: usize, group: usize) -> Self {
        let shards = 3 * times as ShardId;
        let plans = load.plans_for(times * COLLECTORS / group, shards);
        let senders = (0..COLLECTORS / group).map(|_| Sketcher::new(plans.clone())).collect();
        let shards = (0..shards).map(|_| Traffic::new(plans.clone())).collect();
        Self { group, senders, shards, cost: Cost::default() }
    }

    /// Returns each sender's blocks, which one replica of each shard has merged.
    fn send(&mut self, collected: &[Vec<Sample>], now: Time) -> Vec<Vec<(ShardId, Block)>> {
        let sketch = |(sender, group): (&mut Sketcher, &[Vec<Sample>])| {
            group.iter().flatten().for_each(|sample| sender.add(sample));
            sender.take(now.epoch() - 2)
        };
        let sent: Vec<_> = self.senders.iter_mut().zip(collected.chunks(self.group)).map(sketch).collect();
        let mut blocks: Vec<_> = (0..)
            .zip(&sent)
            .flat_map(|(from, blocks)| blocks.iter().map(move |block| (from, block)))
            .collect();
        blocks.sort_by_key(|(_, (shard, _))| *shard);
        let began = Instant::now();
        for (from, (shard, block)) in blocks {
            self.cost.bytes += block.entries.len();
            self.cost.entries +=
                self.shards[usize::from(*shard)].merge(block, from, now).expect("a sound block");
        }
        self.shards.iter_mut().for_each(|shard| drop(shard.poll_crossings(now, now)));
        self.cost.replica += began.elapsed();
        sent
    }

    /// Each block is in order of address within each slice, so the stable sort has only runs to merge.
    fn add_up(&mut self, sent: &[Vec<(ShardId, Block)>]) {
        let mut by_shard: Vec<Vec<(u64, Tally)>> = vec![Vec::new(); self.shards.len()];
        let began = Instant::now();
        for group in sent.chunks(self.group) {
            for (shard, block) in group.iter().flatten() {
                let entries = &mut by_shard[usize::from(*shard)];
                let decoded = block.decode(|entry| {
                    let IpAddr::V4(address) = entry.address else { unreachable!("the load is IPv4") };
                    let when = (block.epoch as u64 & 0xff) << 8 | u64::from(entry.slices.first);
                    let what = (entry.kind.index() as u64) << 1 | u64::from(entry.listed);
                    entries.push((when << 40 | u64::from(address.to_bits()) << 8 | what, entry.tally));
                });
                decoded.expect("a sound block");
            }
            for entries in &mut by_shard {
                entries.sort_by_key(|(key, _)| *key);
                entries.dedup_by(|later, earlier| {
                    (later.0 == earlier.0).then(|| earlier.1 += later.1).is_some()
                });
                black_box(&mut *entries).clear();
            }
        }
        self.cost.merger += began.elapsed();
    }
}

pub(crate) fn run(mut load: Load, times: usize) {
    let [mut flat, mut tiers @ ..] = GROUPS.map(|group| Design::new(&load, times, group));
    let (mut collected, mut records) = (vec![Vec::new(); COLLECTORS], 0);
    for elapsed in (TICK_MS..=END_MS).step_by(TICK_MS as usize) {
        let now = START.plus_ms(elapsed);
        collected.iter_mut().zip(load.tick(now)).for_each(|(all, more)| all.extend(more));
        if elapsed % DELTA_MS != 0 {
            continue;
        }
        records += collected.iter().map(Vec::len).sum::<usize>();
        let sent = flat.send(&collected, now);
        for tier in &mut tiers {
            tier.add_up(&sent);
            tier.send(&collected, now);
        }
        collected.iter_mut().for_each(Vec::clear);
        if elapsed == MEASURED_FROM_MS {
            records = 0;
            tiers.iter_mut().chain([&mut flat]).for_each(|design| design.cost = Cost::default());
        }
    }
    for Design { group, cost, .. } in [flat].into_iter().chain(tiers) {
        let a_record = |amount: usize| amount as f64 / records as f64;
        let [merger, replica] = [cost.merger, cost.replica].map(|spent| a_record(spent.as_nanos() as usize));
        let (entries, bytes) = (a_record(cost.entries), a_record(cost.bytes));
        println!(
            "groups of {group}, a record: {entries:.2} entries, {bytes:.2} bytes, \
             ns {merger:.1} merger + {replica:.1} each replica"
        );
    }
}
