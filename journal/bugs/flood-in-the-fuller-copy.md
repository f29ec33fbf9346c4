# A flood that only one of two exports had was missed

**Found by** an independent model-run test of routers' exports.

**How it showed.** A router sent IPv6 flows to only one of its two collectors. A flood at 2.5 times its limit was not blocked in 20 s, and its windows were complete and empty.

**Cause.** A parcel was a copy if half of its records matched, and a spare copy's signs were held back unless whole parcels missed.

**Fix.** The prints of every parcel that is left out are looked for in the counted copy. A miss makes its windows partial, and lasting misses make the fuller copy count. Spare signs are also added up by themselves. [Unequal copies](../unequal-copies.md) has the options.

**Test.** `a_flood_that_only_the_newer_export_has_is_blocked_and_counted` in `crates/collect/collector/tests/streams/unequal.rs`, and `regressions/exports/flood_in_the_fuller_copy_is_missed.py`.
