# Copies from two addresses counted twice if they shared no series

**Found by** the project's seeded pairs of exports.

**How it showed.** Traffic at 0.75 times a limit was blocked when both copies lost datagrams from their start. A copy that left out every fourth record was never recognised.

**Cause.** Only 16 records in a row could link two addresses.

**Fix.** [Single records link them](../unequal-copies.md#copies-that-share-no-series) when they match more often than either export repeats itself.

**Test.** The two tests that begin `copies_from_two_addresses_that` in `crates/collect/collector/tests/streams/unequal.rs`, which fail without the fix. `two_routers_with_one_clock_add_up_in_one_flood` holds the other side.
