# A restore from before a shard was added hid saved minutes

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Every controller answered "has yet to learn of shard 1" for a minute that all six replicas had.

**Cause.** The shards to ask came from the plan of the minute's time, which was the restored plan with one shard.

**Fix.** The minute says how many shards it had, and the controller asks those that its newest plan knows.

**Test.** `a_saved_minute_says_how_many_shards_it_had_whatever_a_restored_plan_does` in crates/shard/query, and `regressions/ops/restore_hides_saved_minutes.py`.
