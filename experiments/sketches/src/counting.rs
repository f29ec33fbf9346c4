//! Ways for a collector to sum one tick's records by host and class, in order of address.
//!
//! Sixty collectors take turns on one core, so each finds the cache as cold as it would after a sleep.

use std::collections::HashMap;
use std::hint::black_box;
use std::time::{Duration, Instant};

use floodwall_sketch::Sample;
use foldhash::fast::FixedState;

use crate::load::{ADDRESSES, COLLECTORS, Load, START, TICK_MS, index};

/// A host's place and its protocol, with the sum of its bytes.
type Sums = Vec<(u32, u64)>;

fn key(sample: &Sample) -> u32 {
    index(sample.dst) as u32 * 2 + sample.class as u32
}

pub(crate) fn run(mut load: Load) {
    let mut tables = vec![HashMap::default(); COLLECTORS];
    let mut arrays = vec![vec![0u32; ADDRESSES as usize * 2]; COLLECTORS];
    let (mut spent, mut records) = ([Duration::ZERO; 4], 0);
    for tick in 1..=150 {
        if tick == 100 {
            (spent, records) = ([Duration::ZERO; 4], 0);
        }
        for (collector, samples) in load.tick(START.plus_ms(tick * TICK_MS)).iter().enumerate() {
            records += black_box(samples.iter().map(key).max()).map_or(0, |_| samples.len());
            let mut timed = |way: usize, sum: &mut dyn FnMut() -> Sums| {
                let began = Instant::now();
                let sums = sum();
                spent[way] += began.elapsed();
                sums
            };
            let sorted = timed(0, &mut || sum_sorted(samples, |keys| keys.sort_unstable()));
            assert_eq!(sorted, timed(1, &mut || sum_sorted(samples, radix_sort)));
            assert_eq!(sorted, timed(2, &mut || hashed(samples, &mut tables[collector])));
            assert_eq!(sorted, timed(3, &mut || dense(samples, &mut arrays[collector])));
        }
    }
    for (name, spent) in
        ["comparison sort", "radix sort", "hash table, then sort", "dense index, then sort"].iter().zip(spent)
    {
        println!("{name}: {:.1} ns a record", spent.as_nanos() as f64 / records as f64);
    }
}

fn sum_sorted(samples: &[Sample], sort: fn(&mut Vec<u64>)) -> Sums {
    let mut keys: Vec<u64> =
        (0..).zip(samples).map(|(place, sample)| u64::from(key(sample)) << 32 | place).collect();
    sort(&mut keys);
    let sum = |same: &[u64]| {
        ((same[0] >> 32) as u32, same.iter().map(|key| samples[*key as u32 as usize].bytes).sum())
    };
    keys.chunk_by(|a, b| a >> 32 == b >> 32).map(sum).collect()
}

/// Four passes, as whole addresses and classes would need.
fn radix_sort(keys: &mut Vec<u64>) {
    let mut other = vec![0; keys.len()];
    for shift in [32, 40, 48, 56] {
        let mut starts = [0u32; 256];
        keys.iter().for_each(|key| starts[usize::from((key >> shift) as u8)] += 1);
        starts.iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
        for key in keys.iter() {
            let start = &mut starts[usize::from((key >> shift) as u8)];
            other[*start as usize] = *key;
            *start += 1;
        }
        std::mem::swap(keys, &mut other);
    }
}

fn hashed(samples: &[Sample], table: &mut HashMap<u32, u64, FixedState>) -> Sums {
    samples.iter().for_each(|sample| *table.entry(key(sample)).or_default() += sample.bytes);
    let mut sums: Sums = table.drain().collect();
    sums.sort_unstable_by_key(|(key, _)| *key);
    sums
}

fn dense(samples: &[Sample], array: &mut [u32]) -> Sums {
    let mut keys = Vec::with_capacity(samples.len());
    for sample in samples {
        let sum = &mut array[key(sample) as usize];
        keys.extend((*sum == 0).then(|| key(sample)));
        *sum += sample.bytes as u32;
    }
    keys.sort_unstable();
    keys.into_iter().map(|key| (key, std::mem::take(&mut array[key as usize]).into())).collect()
}
