//! Replays what `experiments/record_export.py` has recorded of a real exporter, and prints what would be blocked.

use std::collections::BTreeMap;

use crate::detector::{Evidence, blocked_at, crossed_at};
use crate::rig::{Counted, Rig};

/// Returns the rig, and the Unix time of its start.
fn replay(mut bytes: &[u8]) -> (Rig, i64) {
    let (mut rig, source) = (Rig::new([]), "127.0.0.1:4000".parse().unwrap());
    rig.configure_at(source, |router| router.sampling_rate = 1.try_into().ok());
    let origin = i64::from_le_bytes(*bytes.first_chunk().unwrap()) / 1_000 * 1_000 - 3_000;
    while let Some((arrived, rest)) = bytes.split_first_chunk() {
        let (length, rest) = rest.split_first_chunk().unwrap();
        let payload;
        (payload, bytes) = rest.split_at(u32::from_le_bytes(*length) as usize);
        rig.run_to(i64::from_le_bytes(*arrived) - origin).inject(source, payload.into());
    }
    rig.run_to(rig.now + 5_000);
    (rig, origin)
}

/// `RECORDING` is that script's `OUT`.
#[test]
#[ignore = "a measurement"]
fn recording() {
    let name = std::env::var("RECORDING").unwrap();
    let (rig, origin) = replay(&std::fs::read(format!("{name}.bin")).unwrap());
    let mut truth = BTreeMap::<u16, Vec<Evidence>>::new();
    for (at, host) in
        std::fs::read_to_string(format!("{name}.truth")).unwrap().lines().filter_map(|it| it.split_once(' '))
    {
        let at = at.parse::<i64>().unwrap() - origin;
        truth.entry(host.parse().unwrap()).or_default().push(Evidence::exact(at, at, at, 1));
    }
    let seen = |host: &u16| {
        rig.counted.iter().filter(|it| it.host == *host && it.is_evidence).map(Counted::evidence).collect()
    };
    for load in [0.75, 0.899] {
        // A host that the sender's own delays took over the limit is left out.
        let innocent: Vec<_> = truth
            .range(..0x300)
            .filter(|(_, sent)| crossed_at(sent.to_vec(), 200.0 / load).is_none())
            .collect();
        let crossed = innocent.iter().filter(|(host, _)| crossed_at(seen(host), 200.0 / load).is_some());
        print!("{load} crosses for {} of {}; ", crossed.count(), innocent.len());
    }
    for (what, first, worth) in
        [("twice 20", 0x400, 20.0), ("twice 100", 0x300, 100.0), ("a burst", 0x500, 100.0)]
    {
        let floods = truth.range(first..first + 0x100);
        let missed = floods.clone().filter(|(host, _)| blocked_at(seen(host), worth).is_none());
        print!("{what} is missed for {} of {}; ", missed.count(), floods.count());
    }
    println!(
        "{} of 130 windows are complete",
        (10..140)
            .filter(|window| rig.verdicts.contains_key(window) && rig.reasons(*window).is_empty())
            .count()
    );
}
