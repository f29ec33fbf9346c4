# A replica was ready before it had its minutes

**Found by** an independent, model-run test of the counts.

**How it showed.** Three disks were replaced one at a time, each after the last one's `/healthz` said 200. With slow syncs, or a sibling paused, 72 of 105 saved minutes were gone. A disk with no room said 200 with none.

**Cause.** "Caught up" meant that no fetch was under way, or that the disk had failed. Nothing is fetched from a sibling that has been silent for 3 s, so both a slow batch and a pause looked like being done.

**Fix.** It now means that nothing in any sibling's inventory is lacking. A database notes that it is new until it has been filled, through restarts too, and until then needs both siblings' word. A replica on its own disk needs one sibling whose disk is not new, so a dead sibling alone keeps nobody unready.

Being ready early, while both siblings had the rest, was safe in itself and had a test. It went too, because one rule is easier to rely on. The cost is that a new disk is ready only after the whole copy.

**Test.** The three tests of readiness in crates/shard/aggregator/tests/shard/keeping.rs. Scripts in regressions/counts: `slow_refill_loses_saved_minutes`, `stalled_sibling_makes_replica_healthy` and `healthy_without_its_minutes`.
