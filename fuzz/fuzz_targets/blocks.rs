//! Sketch blocks through merging, detection, compaction and summaries.
#![no_main]

use floodwall_detect::Traffic;
use floodwall_fuzz::{START, plans, prefixes, question, steps};
use floodwall_model::Count;
use floodwall_sketch::{Block, Summary};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut traffic = Traffic::new(plans());
    let mut now = START;
    for (control, entries) in steps(input).take(8) {
        let epoch = START.epoch() + i64::from(control & 1);
        let floor = Count { records: 1, packets: 1, bytes: 1 }.map(|one| one * u64::from(control >> 6));
        let mut block = Block { epoch, plan: 1, total: Count::ZERO, floor, entries: entries.to_vec().into() };
        // The total is a checksum, which a fuzzer would not guess.
        let mut total = Count::ZERO;
        let _ = block.decode(|entry| total += entry.tally.count);
        block.total = total;

        now = now.plus_ms(if control & 2 == 0 { 300 } else { 16_000 });
        let _ = traffic.merge(&block, u16::from(control >> 2 & 1), now);
        traffic.poll_crossings(now, now);
        if control & 8 != 0 {
            traffic.settle(epoch);
            while let Some(snapshot) = traffic.tidy(now) {
                snapshot.summary();
            }
        }
    }
    for epoch in [START.epoch(), START.epoch() + 1] {
        for target in prefixes() {
            traffic.reading(target, epoch);
        }
        let summary =
            Summary::decode(&traffic.snapshot(epoch).summary()).expect("a replica makes sound summaries");
        assert!(summary.total().within(traffic.total(epoch)));
        question(&summary);
    }
});
