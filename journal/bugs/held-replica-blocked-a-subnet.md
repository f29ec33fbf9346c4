# A replica that was held up gave host floods their subnet

**Found by** reading the code, after `detect/flow_cache_host_floods_block_subnet` had failed once on a busy machine. That run's own cause is not known.

**How it showed.** In a staged test, a replica that stood still for 3 s as twenty host floods began blocked their /24 on waking.

**Cause.** It judged before it had read its alarms, and took its own pause for a silence of the collectors, which ends the wait for hosts.

**Fix.** Time that a replica skips does not count as a collector's silence.

**Cost.** If a collector dies while a replica is held up, that replica's wait for it is longer by as much.

**Tests.** `a_replica_that_is_held_as_host_floods_begin_does_not_block_their_subnet`.
