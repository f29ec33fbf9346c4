# A restored shard hid the other shards' minutes

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A customer on an intact shard had no saved minute for 299 s after the other shard was restored.

**Cause.** History waits until a shard says that it will never save a minute, and replicas said so only by its age.

**Fix.** They give up the minutes from before a restore, and those that were once saved, when every collector has sent all that it keeps. The minute returned after 12 s. A collector that is down may or may not hold the lost part, and nothing shows which, so it is still waited for.

**Test.** `a_minute_that_went_with_every_disk` in `crates/shard/aggregator`.
