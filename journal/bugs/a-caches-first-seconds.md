# A cache's first seconds blocked 0.899 times a limit

**Found by** the project's own seeded caches, in 1 of 2,000 seeds.

**Cause.** A new clock's offset is slewed quickly, by 50 ms a second. Behind a one-second scan, a flow of two seconds then began 95 ms before its last record had ended.

**Fix.** A flow that began before such leaps of the offset begins later by their sum, up to a twentieth of its length.

**Test.** `a_caches_first_seconds_block_nobody` in `crates/collect/exporters/tests/routers/rare.rs`, which was expected to fail.

**What failed.** Undoing the quick slew for all flows crowded short ones, and blocked seed 20380, which is now a test too. Slewing more slowly left a router less exact than `bursts.rs` allows.
