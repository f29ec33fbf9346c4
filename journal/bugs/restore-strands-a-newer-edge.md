# A restore stranded an edge that was added since the backup

**Found by** an independent, model-run test of plans and restores.

**How it showed.** After the manual's restore, an nftables enforcer that the restored plan lacked went on dropping traffic for a rule that no longer existed.

**Cause.** It was told that it is no member, but by a plan with a lower number than its own. That is also what a controller says that has yet to hear of the enforcer, so it was ignored.

**Fix.** When an enforcer that is no member calls, the controller confirms with a majority that the plan in force lacks it, and says so. The enforcer then clears its edge, whatever plan it holds, unless another controller has admitted it.

**Test.** `an_edge_that_was_added_since_the_backup_is_cleared_until_it_is_added_again` in `crates/control/controller/tests/cluster/restoring.rs`. Another there shows that a controller which is cut off clears nothing. The script is `regressions/ops/restore_strands_newer_edge.py`.
