# A collector that had missed a plan got a trusted source's traffic blocked

**Found by** an independent, model-run test of the cluster's record under faults.

**How it showed.** A collector was cut off while a reload made a source trusted. That source's transfer then got a TCP rule on its destination. A plain cut did it too, in the moment between healing and fetching the plan.

**Cause.** Collectors leave trusted sources out and apply the routers' settings, and an alarm did not say which settings those were. Replicas took it as evidence under their own plan.

**Fix.** Each run of sums names its plan's version and a digest of those settings. A sum is doubted, so that it holds a rule and starts none, if a later plan with another digest was in force when it arrived. The mark is on the run and not on the alarm, because a collector that has caught up still sends records that it kept from before.

**The same mistake elsewhere.** A replica can miss the plan too. When it learns of it, what it had believed is no longer evidence. A controller starts no rule on proof under an old plan, if the one in force has other limits for that row or another digest.

**Rejected.** Doubting every older version would hide floods after any reload. Comparing digests alone would make a replica that is behind doubt collectors that are right.

**Tests.** `missed_plans.rs` in `crates/shard/alarm/tests/detection`, and `proof_from_a_replica_that_has_missed_a_plan` in `crates/control/rules`. The scripts are `cut_off_collector_blocks_trusted_source.py` and `returning_collector_blocks_trusted_source.py` in `regressions/history/`.
