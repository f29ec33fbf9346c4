//! Sketches through merging into a summary, and the blocks of an older spool through their conversion.
#![no_main]

use floodwall_fuzz::{plans, question, steps};
use floodwall_sketch::{Peaks, Sketch, Snapshot, Summary};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let plan = plans().newest().clone();
    let mut window = Snapshot::default().under(plan.clone());
    for (control, bytes) in steps(input).take(8) {
        // Merging does not look at the checksum, which a fuzzer would not guess.
        let sketch: Option<Sketch> = match control & 1 {
            0 => postcard::from_bytes(bytes).ok(),
            _ => {
                postcard::from_bytes::<floodwall_convert::Block>(bytes).ok().and_then(|block| block.convert())
            }
        };
        window = Snapshot::ready(window.plus(&Vec::from_iter(&sketch))).under(plan.clone());
    }
    Peaks::new(plan.clone()).add(window.sum());
    question(&Summary::of(&plan, window.sum(), None));
    question(&Snapshot::minute(&[window.clone(), window]));
});
