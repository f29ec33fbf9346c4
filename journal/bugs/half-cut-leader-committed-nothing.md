# A half-cut leader kept leading and committed nothing

**Found by** an independent, model-run test of the core.

**How it showed.** The leader was cut off from one follower and from two of three replicas. Every write was a 503 for the whole cut, though the other two controllers reached each other and every replica.

**Cause.** The leader's own writes could not be witnessed, so only one follower's counted. Its heartbeats need no witness, and kept that follower from voting for another.

**Fix.** While a leader's mark waits and it is not connected to enough witnesses, it asks its followers each second whether a majority without it could write. If so, it sends no Raft message, and they elect another. The rule goes by connections, so a slow disk causes no election. It only drops messages, so Raft's safety does not rest on it. The change that finds the fault is still answered with a 503.

**Test.** `leader_without_witnesses_gives_way_once_to_a_majority_that_has_them` in `crates/control/consensus/tests/group/failover.rs`. The two tests after it check that a leader stays if nobody could do better, and if a disk is only slow. The script is `regressions/rules/half_cut_leader_stops_commits.py`.

**What failed on the way.** With a witnessing controller whose disk took 4 s, a write was not answered in time. A growing timeout for its notes was written and dropped, since the write commits later without it.
