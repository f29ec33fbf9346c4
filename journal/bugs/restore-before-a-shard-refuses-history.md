# A restore from before a shard was added refused the history for good

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Every range that touched a minute saved with two shards was a 503, so `export` gave nothing, not even the minutes in the backup.

**Cause.** A controller that meets a minute of a shard which it does not know takes itself to be behind, and waits to learn of it. After such a restore it never does.

**Fix.** The controller asks the leader. If that confirms its number of shards, it is not behind, and its series has a gap there. The minute itself is still a 503, which now names both causes. Adding the shard again brings it back.

**What failed.** The first fix compared the plan in force with those that the minute was counted under. It passed its unit test and not the script. A shard that counted nothing in a minute names no plan, which is the likely reason.

**Test.** `a_minute_of_a_shard_that_a_restore_has_undone_is_a_gap_and_one_of_a_shard_yet_to_be_learned_is_not` in crates/shard/query/src/history/tests.rs, and `regressions/ops/restore_before_shard_refuses_history.py`.
