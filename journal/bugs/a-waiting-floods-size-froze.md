# A flood of 20 times its limit was reported at 1.2 times

**Found by** an independent model-run review of the code. Such a flood was barred from the budget's last tenth.

**Cause.** A first proof comes at about the limit. A replica that was behind logged nothing more of a proved flood, and totals renew no proof, so each repeat had the first size.

**Fix.** A replica that is behind takes an unanswered flood as totals, and logs those. A repeat shows their last second if that is larger. It keeps the time of its evidence, so totals alone start no rule.

**Test.** `a_replica_that_is_behind_tells_how_large_an_unanswered_flood_has_grown` in `crates/shard/alarm/tests/detection/turns.rs`.
