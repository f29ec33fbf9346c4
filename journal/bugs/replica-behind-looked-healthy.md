# Replicas that were starved of processor time looked healthy

Known from the project's own measurements ([signs by time](../signs-by-time.md)). At half the processor time that they need, a shard's replicas block floods seconds late, and `floodwall status` showed no problem.

**Cause.** A replica reported `behind` in its health, but only the JSON output carried that.

**Fix, in part.** It is now a problem in `status`, `/problems` and the dashboard, with its consequence. The test is `a_replica_that_reports_being_behind_is_named`, in the API's `problems.rs`.

**The lateness itself** was [mended later](counting-starved-detection.md). The checker's `overload` on seed 11101 had seven late listings on a development build, on a busy machine. A later run passed, but there a replica's measured need, and so its ration, was over twice as high.
In that run's profile of a starved replica, 60% of the time went to worker threads that add up and answer for counts, and 38% to the thread that detects. A third run passed on the first run's ration, with nothing changed that should mend it. Making those answers give way is the next thing to try.
