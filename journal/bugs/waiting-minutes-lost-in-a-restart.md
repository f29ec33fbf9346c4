# Minutes that waited to be saved were lost in a restart

**Found by** the project's own notes.

**How it showed.** Two replicas were down for 150 s, and then all three restarted. The two minutes that the third had counted whole were saved as partial, with no traffic.

**Cause.** A replica's own version of a minute was only in memory until a sibling agreed to it.

**Fix.** A version that has waited for 10 s is put on disk, and is offered again after a restart. It is no vote, so agreement is as it was. One that is withdrawn after a step back of the clock, or given up, is deleted.

**Still open** for the minute in progress. Windows are only in memory, and a collector forgets what the replicas have confirmed. Mending that needs a log of deltas on the replicas, or collectors that keep a minute more and can tell who lacks it. Neither was tried. Such a minute is saved as partial, so no answer is wrong.

**Test.** `minutes_that_wait_for_the_siblings_outlast_a_restart_of_all_three` in crates/aggregator/tests/shard/damage.rs, with a `known_issue_` test beside it.
