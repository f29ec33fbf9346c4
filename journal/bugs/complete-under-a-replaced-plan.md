# Windows and minutes were complete under a plan that had been replaced

**Found by** an independent, model-run test of the core under faults.

**How it showed.** The controllers were cut off from all other nodes, and a reload added a customer. Afterwards a saved minute was complete at half the truth, and that customer's history was a complete zero.

**Cause.** Collectors and replicas agreed on the old plan, so nothing looked missing. When the new plan came, complete windows were left alone.

**Fix.** A replica that learns of a plan after its first second, where that plan counts otherwise, makes the windows that it completed since then partial, and has their minutes marked superseded. A late plan that changes only limits marks nothing.

Two promises contradict each other here. `complete` is final, and an undisturbed window settles as complete even with no controller in reach. Yet such a window can be wrong, and its replica cannot know. Refusing to complete windows without a controller would make every outage of the controllers cost its minutes. So the word is taken back in the one case where it was false.

**Narrowed since.** [A window that has been shown as complete](complete-taken-back-by-a-late-commit.md) stays so.

**Test.** `what_was_complete_under_a_plan_that_had_been_replaced_is_marked_if_the_new_one_counts_otherwise`, seen to fail first. `regressions/counts/complete_under_a_plan_that_was_replaced.py` is right. The tester's version wanted the saved minute's status to change. A saved minute never changes, so the project's copy accepts `superseded`.

**What failed on the way.** A check at the controller, by the versions in each answer, would miss a plan that only adds a row, since that routes like the old one.

**Since then** the archive marks the minutes, so that [a restart does not hide them](outdated-minute-after-a-restart.md).
