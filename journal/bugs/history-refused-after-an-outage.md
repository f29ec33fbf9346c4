# History that spans an outage is refused while one replica stays away

**Found by** an independent, model-run test of the counts. It is still open.

**How it shows.** The whole cluster is down for ten minutes, and one replica does not return. Every series or list of peaks that spans the outage is a 503. Version 0.4.0 answered.

**Cause.** Take a and b, which both lack a minute, and c, which is silent. Either nobody ran in that minute, or only a was down, b and c saved it, and b has come back on a copy of its disk from before. All that a and b hold is the same in both cases. A series with a gap would leave out a saved minute in the second, and so change a 95th percentile. Two promises meet here: that any replica's minutes are served, and that an old disk never costs a right answer. The 503 is the safe side.

**What was considered.** Noting on each disk when its siblings were last heard shows most old copies, but not one that was taken as all three stopped, which is how backups are often made. The controllers know when they ran, but replicas save without them. Neither is a proof, so neither was built.

**A later attempt** let two replicas whose disks are not new speak for the time in which both were away. In the second case above they then denied a minute that had been saved, so it was dropped. `two_replicas_that_were_both_away_do_not_deny_a_minute_of_that_time` in crates/shard/aggregator/tests/shard/keeping.rs stages that case, and fails with that change.

**The way out.** Ask for the ranges on either side of the outage, or start the third replica, if need be on an empty disk.

**Test.** `regressions/counts/history_refused_after_outage_with_one_replica_away.py`, which is expected to fail.
