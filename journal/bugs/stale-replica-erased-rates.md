# A replica that was away erased a collector's current sampling rates

**Found by** an independent, model-run test of [the fix for old disks](old-disks-sampling-rates.md), which caused it.

**How it showed.** A replica was paused, a router changed its rate, and its collector restarted on its own disk. When the replica resumed, counts fell to zero and a flood passed.

**Cause.** Any roster with another digest was taken for proof that the disk was the older of the two.

**Fix.** A replica's copy says when it was sent, and the disk already says when it was saved. Only a copy that is newer than the disk can contradict it. No disk format changed.

Letting the first confirmation stand would have mended the script, but not the case in which the stale replica answers first.

**Tests.** `a_replica_that_missed_a_change_of_rate_does_not_erase_a_current_disks` in `crates/collect/collector/tests/running/rates.rs` failed before. `routers/stale_replica_erases_rates` shows it on real processes.
