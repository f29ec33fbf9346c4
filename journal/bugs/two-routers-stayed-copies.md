# Two routers that had shared a series stayed copies

**Found by** an independent model-run test of routers' exports.

**How it showed.** Complete windows were low, and a flood that needed both routers was blocked after 23 s. The checker had seen such routers "handed over between two collectors" for minutes.

**Cause.** One series proved a link, nothing could refute it between two addresses, and it lasted for 1,200 clues.

**Fix.** Unless loss or a delay of minutes explains it, such a link ends after 40 clues with no match. Until matches are sustained, whatever is left out makes its window partial.

**Test.** `two_routers_that_have_shared_a_few_records_soon_add_up_again` in `crates/collect/collector/tests/streams/unequal.rs`, and `regressions/exports/two_routers_taken_for_copies.py`.
