//! One second of records in the sketches that the literature offers, against exact counts.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use crate::load::{ADDRESSES, COLLECTORS, Load, START, TICK_MS, index};

pub(crate) fn run(mut load: Load) {
    let mut local = vec![vec![0u32; ADDRESSES as usize]; COLLECTORS];
    load.floods.iter_mut().for_each(|flood| flood.onset = START);
    for now in (TICK_MS..=1000).step_by(TICK_MS as usize) {
        for (counts, samples) in local.iter_mut().zip(load.tick(START.plus_ms(now))) {
            samples.iter().for_each(|sample| counts[index(sample.dst)] += 1);
        }
    }
    let truth: Vec<u64> = (0..ADDRESSES as usize)
        .map(|host| local.iter().map(|counts| u64::from(counts[host])).sum())
        .collect();
    let report = |name: &str, lower: &[u64], upper: &[u64], bytes: usize| {
        let records: u64 = truth.iter().sum();
        let over = upper.iter().zip(&truth).map(|(upper, truth)| upper - truth);
        let innocents = upper
            .iter()
            .zip(&truth)
            .filter(|(upper, truth)| **upper > load.limit && **truth * 10 < load.limit * 9);
        let proved = load.floods.iter().filter(|flood| lower[index(flood.victim)] > load.limit).count();
        println!(
            "{name}: overcount mean {:.0}, max {} (bound {}); {} innocents look over the limit; proves {proved} of {} floods; {:.2} bytes a record",
            over.clone().sum::<u64>() as f64 / truth.len() as f64,
            over.max().unwrap_or(0),
            records / 1000,
            innocents.count(),
            load.floods.len(),
            bytes as f64 / records as f64,
        );
    };
    for (width, depth) in [(2719, 5), (65_536, 4), (1 << 20, 4)] {
        let (upper, bytes) = count_min(&local, width, depth);
        report(&format!("count-min {width} x {depth}"), &vec![0; truth.len()], &upper, bytes);
    }
    let thousandth = |counts: &[u32]| *counts.to_vec().select_nth_unstable_by(1000, |a, b| b.cmp(a)).1;
    let (lower, upper, bytes) = lists(&local, thousandth);
    report("top 1,000 of each collector", &lower, &upper, bytes);
    for floor in [15, 3, 1, 0] {
        let (lower, upper, bytes) = lists(&local, |_| floor);
        report(&format!("keys with over {floor} records"), &lower, &upper, bytes);
    }
}

fn varint_bytes(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

/// The merged estimates, and the bytes of all collectors' counters as varints.
fn count_min(local: &[Vec<u32>], width: usize, depth: usize) -> (Vec<u64>, usize) {
    let cells = |host: usize| {
        (0..depth).map(move |row| row * width + FixedState::default().hash_one((row, host)) as usize % width)
    };
    let (mut merged, mut bytes) = (vec![0; width * depth], 0);
    for counts in local {
        let mut own = vec![0; width * depth];
        for (host, count) in counts.iter().enumerate().filter(|(_, count)| **count > 0) {
            cells(host).for_each(|cell| own[cell] += u64::from(*count));
        }
        bytes += own.iter().copied().map(varint_bytes).sum::<usize>();
        merged.iter_mut().zip(own).for_each(|(sum, own)| *sum += own);
    }
    (
        (0..ADDRESSES as usize).map(|host| cells(host).map(|cell| merged[cell]).min().unwrap_or(0)).collect(),
        bytes,
    )
}

/// The merged bounds when each collector lists the keys over its floor, and the bytes as gaps and counts.
fn lists(local: &[Vec<u32>], floor_of: impl Fn(&[u32]) -> u32) -> (Vec<u64>, Vec<u64>, usize) {
    let (mut lower, mut upper, mut bytes) = (vec![0; ADDRESSES as usize], vec![0; ADDRESSES as usize], 0);
    for counts in local {
        let (floor, mut last) = (floor_of(counts), 0);
        for (host, count) in counts.iter().enumerate() {
            upper[host] += u64::from(floor.max(*count));
            if *count > floor {
                lower[host] += u64::from(*count);
                bytes += varint_bytes((host - std::mem::replace(&mut last, host)) as u64)
                    + varint_bytes((*count).into());
            }
        }
    }
    (lower, upper, bytes)
}
