# A replaced collector forgot a router's lag

**Found by** an independent, model-run test of the end of rules and of flow caches. Complete windows held 6% of the truth.

**Cause.** The first replica to answer had restarted too, and knew no routers. Later answers were not applied to a router that had been heard by then.

**Fix.** Every answer in a collector's first minute is applied.

**Test.** `a_routers_lag_is_taken_from_a_replica_that_answers_after_one_that_knows_nothing` in `crates/collect/exporters/tests/routers/oddities.rs`.

**Left.** Windows that close between the empty answer and a later one do not wait for that lag.
