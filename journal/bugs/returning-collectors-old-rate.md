# A returning collector blocked by its old sampling rate

**Found by** an independent model-run test of routers' exports.

**How it showed.** A router went from 1 in 4,000 to 1 in 1,000 while one of its two collectors was down. When that returned, a host at half of its limit was blocked.

**Cause.** Saved rates were confirmed by the collector's own roster, which was just as old. With no replica in reach, they were believed after 2 s.

**Fix.** Replicas also hand over the other collectors' rosters, and a newer one with other rates makes it forget its own. Records that unconfirmed rates scale are no evidence. A change that no collector has heard is still the same input as one that was never announced.

**Test.** `regressions/exports/returning_collector_blocks_by_its_old_rate.py`, and `saved_rates_that_no_replica_has_confirmed_block_nobody` in `crates/collect/collector/tests/running/rates.rs`.
