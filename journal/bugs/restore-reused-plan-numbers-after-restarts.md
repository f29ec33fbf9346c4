# A restore used plan numbers again if the other nodes had been restarted

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A file that was based on the abandoned plan 2 was taken against a new plan 2, and erased a customer and its rule.

**Cause.** A node told the leader only of the plan that it had taken from an offer since its start. Its cache did not count.

**Fix.** A node whose first offer is older than its cache also tells of the cache's newest number. The leader then numbers its plan above that. Telling of the cache at every start was rejected, since an upgrade can change a plan's digest, which looks like a number that is used again.

**Test.** `regressions/ops/restore_reuses_plan_numbers_though_folders_were_kept.py`, which was wrong before the fix.
