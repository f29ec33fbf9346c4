# After two restores, a minute showed no traffic

**Found by** an independent, model-run test of restores.

**How it showed.** With dual export, two restores came within a minute, with a new row between. That minute showed 0 of 6,000 records, and was partial, although the cluster had run for its last 30 s. Soaks also showed it after one restore.

**Cause.** The counts were saved. But one second had counts under plans that no one era held, and a reader leaves out a shard that is outdated beside any shard. It compared each shard with itself too.

**Fix.** A shard is left out only beside another, since only two can count a record twice. Minutes that were saved so are read whole now.

**Cost.** Nothing.

**What remains.** If several shards have such a second, each is left out beside the others, and the minute shows nothing and is partial. A saved minute cannot be read without that second, and adding the shards could count it twice. Showing only one of them was not tried.

**Tests.** `a_shard_whose_counts_follow_several_plans` in `crates/shard/query`. `known_issue_shards_whose_counts_all_follow` is expected to fail.
