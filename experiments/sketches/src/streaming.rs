//! Six seconds through 60 sketchers and one replica of each shard, on one core, with no network.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use floodwall_detect::Traffic;
use floodwall_model::Plans;
use floodwall_sketch::Sketcher;

use crate::load::{COLLECTORS, Load, SHARDS, START, TICK_MS};
use crate::nominate::Nominations;

/// The first seconds fill tables, and are not measured.
const MEASURED_FROM_MS: i64 = 5000;

pub(crate) fn run(mut load: Load, sketcher: fn(Plans) -> Sketcher, mut nominations: Option<Nominations>) {
    let plans = load.plans();
    let mut sketchers: Vec<_> = (0..COLLECTORS).map(|_| sketcher(plans.clone())).collect();
    let mut shards: Vec<_> = (0..SHARDS).map(|_| Traffic::new(plans.clone())).collect();
    let (mut records, mut entries, mut bytes, mut proved) = (0, 0, 0, BTreeMap::new());
    let mut spent = [Duration::ZERO; 4];
    for elapsed in (TICK_MS..=MEASURED_FROM_MS + 3000).step_by(TICK_MS as usize) {
        let now = START.plus_ms(elapsed);
        if elapsed == MEASURED_FROM_MS + TICK_MS {
            (records, entries, bytes, spent) = (0, 0, 0, [Duration::ZERO; 4]);
        }
        let (tick, mut blocks) = (load.tick(now), Vec::new());
        let mut lap = Instant::now();
        let mut charge = |stage: usize| spent[stage] += std::mem::replace(&mut lap, Instant::now()).elapsed();
        for (collector, (sketcher, samples)) in sketchers.iter_mut().zip(tick).enumerate() {
            records += samples.len();
            match &mut nominations {
                Some(nominations) => bytes += nominations.collect(collector, &samples, now, sketcher),
                None => samples.iter().for_each(|sample| sketcher.add(sample)),
            }
            blocks.extend(sketcher.take(now.epoch() - 2).into_iter().map(|block| (collector as u16, block)));
        }
        charge(0);
        blocks.sort_by_key(|(_, (shard, _))| *shard);
        for (collector, (shard, block)) in &blocks {
            bytes += postcard::experimental::serialized_size(block).expect("a block has a size");
            entries += shards[usize::from(*shard)].merge(block, *collector, now).expect("a sound block");
        }
        charge(1);
        for crossing in shards.iter_mut().flat_map(|shard| shard.poll_crossings(now, now)) {
            proved.entry(crossing.target.addr()).or_insert(now);
        }
        charge(2);
        for shard in &mut shards {
            shard.settle(now.epoch() - 2);
            shard.tidy(now).map(|snapshot| snapshot.summary());
        }
        charge(3);
    }
    let delay = |flood: &crate::load::Flood| Some(proved.get(&flood.victim)?.ms_since(flood.onset));
    let mut delays: Vec<_> = load.floods.iter().filter_map(delay).collect();
    delays.sort_unstable();
    let [sketch, merge, judge, compact] = spent.map(|spent| spent.as_nanos() as f64 / records as f64);
    println!(
        "{} of {} floods proved, median {} ms, max {} ms, {} others; a record: {:.2} entries, {:.2} bytes, \
         ns {sketch:.1} collector + {merge:.1} merge + {judge:.1} judge + {compact:.1} compact",
        delays.len(),
        load.floods.len(),
        delays[delays.len() / 2],
        delays[delays.len() - 1],
        proved.len() - delays.len(),
        entries as f64 / records as f64,
        bytes as f64 / records as f64,
    );
}
