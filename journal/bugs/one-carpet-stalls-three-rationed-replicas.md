# One carpet stalled all three rationed replicas

**Found by** the benchmark, with `--hold-aggregators 0.5`.

**How it showed.** Floods that began after a carpet took up to 12 s to block.

**Cause.** Rests, answers and quiet went by the clock while the alarms waited, so a replica's lag made more work for it and for its siblings.

**Fix.** While a replica is rationed, they go by how far it has heard. [The decision](../lag-makes-work.md) has each change and its cost. The goal of 3 s is still missed.

**Tests.** The four before `known_issue_a_rationed_replica_judges` in crates/shard/alarm/tests/detection/shedding.rs.
