# A plan that was committed late took `complete` back

**Found by** the project's own simulator, seed 1021000004. The fix that caused it was under an hour old.

**How it showed.** A reload waited 21 s for its commit. A window of that time was shown as complete, and as partial once the plan had come.

**Cause.** A replica that learns of a plan after its first second [makes the windows since then partial](complete-under-a-replaced-plan.md). That was meant for replicas that no controller could reach, whose windows nobody had seen. It also met windows that had been answered, and rightly, under the only plan that was committed.

**Fix.** A replica notes which windows it has shown as complete. Those stay complete, and say `revised`, which is the interface's word for a breach of `complete`. The others turn partial as before, and the minutes are superseded either way.

**Test.** `a_plan_that_is_committed_late_takes_back_no_window_that_was_shown_as_complete`, seen to fail without the fix.

**Not reproduced.** A controller that is cut off from a reload together with all collectors and replicas was thought to show complete windows that lack a new customer. But a change needs most replicas of a shard, or every controller, as its witnesses. So in `regressions/counts/cut_off_controller_misses_a_customer.py` the reload was never acknowledged, and did not take effect. Several shards were not tried.

**Since then** [a plan is dated after its commit](../dating-plans.md), and the replicas wait for the date. The note now serves only a shard that no controller could reach.
