# After two restores, a minute showed no traffic

**Found by** an independent, model-run test of restores.

**How it showed.** With dual export, two restores came within a minute, with a new row between. That minute showed 0 of 6,000 records, and was partial, although the cluster had run for its last 30 s. Soaks also showed it after one restore.

**Cause.** The counts were saved. But one second had counts under plans that no one era held, and a reader leaves out a shard that is outdated beside any shard. It compared each shard with itself too.

**Fix.** A shard is left out only beside another, since only two can count a record twice. Minutes that were saved so are read whole now. If several shards have such a second, each is outdated beside the others, and at first all were left out. Now an outdated shard is kept if it can overlap none that is kept already.

**Cost.** Nothing. With several such shards the minute shows only one of them, is partial, and names the others as missing. A saved minute cannot be read without that second, and adding the shards could count it twice.

**Tests.** `a_shard_whose_counts_follow_several_plans` and `of_shards_whose_counts_all_follow` in `crates/shard/query`.
