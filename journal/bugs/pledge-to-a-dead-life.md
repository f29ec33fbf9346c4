# A replica on a new disk took over ten seconds to be ready

**Found by** the project's own simulator, seed 1023000021. Eight staged tries had not shown it.

**How it showed.** A replica on a new disk and a sibling both started just after a minute's end, and the new one was ready only after 12 s.

**Cause.** A sweep over the moments of the two deaths and of the start found it in a few of some 80 stagings. The second replica must die within five seconds of the first. The third then finds the first absent while the second still seems present, and [pledges](minute-unsaved-with-a-majority.md) to the dead process that it will give the first no say for ten seconds. The minute needs all three, and a new disk waits for it. Only the life that holds a pledge could give it up.

**Fix.** A pledge also ends when its holder's next life is heard, since no other life can use it. Nine of the slowest stagings had taken 7.5 to 12.5 s, and now take 1 to 6.75 s.

**Test.** `a_pledge_to_a_replica_that_has_since_restarted_does_not_keep_a_new_disk_waiting` in crates/shard/aggregator/tests/shard/keeping.rs, seen to fail without the fix. The seed itself was not replayed on its old commit.
