# A row's move restarted its rules' counts

**Found by:** An independent, model-run check of a record of requests under faults.

**How it showed:** 9 to 29 of 40 rules went late, by up to 40 s.

**Cause:** Both shards swapped targets two seconds after the plan began, and neither had read the second before it.

**Fix:** Each second is read by the shard that had the target in it, and the old shard keeps reading for ten seconds.

**Test:** `a_shard_reads_every_second_until_a_targets_row_leaves_it_and_every_one_from_its_return` in `crates/shard/aggregator/tests/shard/evidence.rs`, and `regressions/history/new_row_restarts_quiet_count.py`.

The test first passed without the fix, because its window settled just before the swap. It now has a collector that closes later.
