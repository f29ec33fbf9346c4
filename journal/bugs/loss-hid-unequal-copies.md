# A loss in one second excused missing records in another

**Found by** the project's seeded pairs of exports, in seeds 1017, 1093 and 2000.

**How it showed.** Two copies that were sent once a second lost datagrams and began to differ. A complete window had as little as a quarter of its packets.

**Cause.** A record that only the spare copy had was excused by any nearby loss in the counted copy, though that loss could be in the next window.

**Fix.** Such a record makes its own window partial. It stands for no share of a flood, since the loss already does, so rules still end.

**Test.** `a_loss_does_not_hide_that_slow_copies_have_begun_to_differ` in `crates/collect/collector/tests/streams/seeded.rs`, which fails without the fix.
