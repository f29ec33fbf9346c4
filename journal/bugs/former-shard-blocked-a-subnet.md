# A /24's former shard blocked all of it for floods on single addresses

**Found by** an independent, model-run test of the core.

**How it showed.** A reload moved twelve /24s to other shards. Thirty hosts in each were flooded from about 1.8 s later, and half of the /24s were blocked whole. Version 0.4.0 did the same.

**Cause.** Collectors feed the former shard for a while, so that it sees a flood that straddles the move, and then stop. To that shard the host floods were bursts that ended under their limits, and their sum was a carpet.

**Fix.** A former shard proves a wide target only for a flood that began before the move. The new shard has all of any other.

**Test.** `a_former_shard_does_not_take_host_floods_that_it_stops_hearing_for_a_carpet`, which failed before, and `regressions/detect/former_shard_blocks_subnet.py`.
