//! Sketches through merging into a summary, and the blocks of an older spool through their conversion.
#![no_main]

use floodwall_fuzz::{plans, question, steps};
use floodwall_sketch::{OldBlock, Sketch, Summary};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (plans, mut summary) = (plans(), Summary::default());
    for (control, bytes) in steps(input).take(8) {
        // Merging does not look at the checksum, which a fuzzer would not guess.
        let sketch: Option<Sketch> = match control & 1 {
            0 => postcard::from_bytes(bytes).ok(),
            _ => postcard::from_bytes::<OldBlock>(bytes).ok().and_then(|block| block.convert()),
        };
        summary.add(&Summary::of_sketches(plans.newest(), &sketch));
    }
    question(&summary);
});
