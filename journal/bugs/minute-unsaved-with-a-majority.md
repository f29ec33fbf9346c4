# A minute was not saved while one replica was dead and another had restarted

**Found by** the project's own notes, and shown by an independent, model-run test of its history.

**How it showed.** One replica was dead, and a second restarted half a second after a minute's end. The minute was still unsaved a minute later.

**Cause.** A restarted replica may have saved the minute with the absent one, and come back on an old disk. So its promise counts only among all three.

**Fix.** A replica that misses one sibling pledges to the other that it will give the absent one no say for ten seconds. If its next life is heard within those, the holder of the pledge vouches for it. No replica vouches for itself in its first ten seconds.

At first a sibling that returned had no say for the rest of the ten seconds. In the simulator's seeds 5103 and 5163 that kept a wiped replica unready for too long. So a holder that hears the third again gives its pledges up.

**Still open** for a replica that is down for longer. Take a, which lost touch with b, and now finds b restarted and c silent. Either b was simply down, or b and c saved the minute and b came back on a copy of its disk. All that a and b can see is the same in both. Saving within 15 s would change a saved minute in the second case. A pledge cannot last longer either, since b and c must save in time when a is the one that died. So the minute waits for c, and raises the alert.

**A later attempt** let a restarted replica vouch for itself unless its disk is new. The known issue's test then passed, and `a_pledge_never_lets_a_minute_be_saved_twice` failed with a minute saved twice, so it was dropped. The controllers could witness each life in place of the sibling, but then two replicas could not save without them. The minute is late and not lost: `a_minute_that_waits_for_a_dead_replica_is_on_two_disks_and_is_saved_whole_when_that_returns` keeps it through restarts and the loss of a's disk.

**Test.** `a_replica_that_restarts_at_once_beside_a_dead_one_helps_to_save_the_minute` and `a_pledge_never_lets_a_minute_be_saved_twice` in crates/shard/aggregator/tests/shard/keeping.rs, with a `known_issue_` test beside them, and `regressions/history/minute_unsaved_with_a_majority.py`.
