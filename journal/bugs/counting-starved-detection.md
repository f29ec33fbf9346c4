# Counting took the time that starved replicas needed for floods

**Found by** the project's own checker, whose `overload` failed on seed 11101.

**How it showed.** With all three replicas at half the processor time that they need, floods were blocked seconds late. Version 0.4.0 fails alike. In one pair of runs of release builds, both were late from the fourth second of the shortage on. (A mistake in starting that pair killed the replicas late in the shortage, so only its lateness counts.) In a second pair, on a busier machine that measured a larger need, 0.4.0 passed and 0.5.0 had one late flood.

**Cause.** It was not `Detector::reading`, which is dear only under wide rules. In a profile of the shortage the thread that detects had 29% of the ration, where it has 48% otherwise. Answers about windows had 39%, and the archive's sums of minutes 30%. Only the last replica by name refused such questions. The other two ran any number at once, each on a thread that got as much of the ration as detection did.

**Fix.** A replica measures how much processor time its detecting thread gets. If it is behind with under three quarters of a core, questions about counts wait, and are refused after a second (`turns.rs`). Once it has caught up it takes one at a time, and one more for each second since. A replica that is behind on a core of its own, as in a storm, answers as before.

A starved replica also counted only half of each second's signs, and so [could miss a burst](starved-replicas-shared-a-blind-spot.md). Signs were under a fifth of that thread's work, so it now counts them all.

**Cost.** While all three are starved, breakdowns and history are often a 503. Totals, statuses and rules are still answered. In one pair of runs of `storm-v4`, at a load of up to 200 on 20 cores, 96 requests were refused where 6 had been. Both builds blocked all 50,000 victims, and both were up to 8 s late for large floods beside them.

**Test.** `load::a_starved_replica_proves_every_burst` was expected to fail, and passes unchanged. The tests in `turns.rs` hold the waiting. The fake processors cannot be rationed, so only `overload` shows the whole. It passed four runs of four on seed 11101, with release builds and needs of 0.11 to 0.16 cores. `tight-recovery` passed its one run.

**What failed on the way.** A run on a busy machine proves little, because the need that is measured there is half as large again, and the ration with it. That is probably why earlier runs passed and failed with no change.

**What is still open** is shown by `known_issue_a_starved_replica_...`.
