# A restarted replica forgot which exports were copies

**Found by** an independent, model-run test of the routers' fixes.

**How it showed.** Two exports from two addresses, 2 s apart, had been counted once for 15 s. One aggregator was killed and started.
Complete windows doubled, and traffic at 0.7 times a limit was blocked.

**Cause.** Links between feeds lived only in a replica's memory. The first record that it has from both comes one lag after its
start, and it added them up until then.

**Fix.** Acknowledgements name a group for each source that has a copy, and collectors repeat it in their clues for a minute. A
replica links the feeds of one group when it first hears them. It reads the group only then, so a stale one cannot keep itself alive.

Asking the siblings was considered. It would come after the first alarms, and would fail when all three restart.

**Test.** `replicas_that_restart_learn_from_the_collectors_...` in `crates/collect/collector/tests/streams/newcomers.rs` failed before.
`regressions/routers/restarted_replica_doubles_slow_copy.py` shows it on real processes.
