# A minute under a replaced plan stayed complete if its replicas had restarted

**Found by** an independent, model-run test of the counts.

**How it showed.** The controllers were cut off, a reload added a customer, and the replicas restarted before the cut healed. The minute was complete with half of its packets, and the new customer's history was a complete zero.

**Cause.** A replica [marked such minutes](complete-under-a-replaced-plan.md) from its memory of what it had completed, on two timers.

**Fix.** Each minute notes the plans that its seconds went by: their versions, and a hash of what decides their counts. The archive holds a minute against the plans as it saves it. When plans come or the store opens, it also reads from each plan's first minute to the first that knew of that plan. The timers and their list are gone.

**What failed on the way.** The first version went by the plans' numbers. Restored controllers give their old plan a new number, so it would have marked every minute since the backup. A plan now replaces only those that began no later than it did, which `a_restored_plan_under_a_new_number_marks_no_minute_from_before_the_restore` checks.

**Limits.** Minutes of 0.3.0 and 0.4.0 have no such note, and are left alone. A missed plan that the controllers have forgotten again, after two later reloads in the same cut, marks minutes only from the oldest plan that they still have.

**Test.** `minutes_under_a_replaced_plan_are_marked_though_their_replicas_have_restarted_since` in crates/shard/aggregator/tests/shard/routing.rs, seen to fail first, with the opposite case beside it. The script is `regressions/counts/restart_keeps_outdated_minute_complete.py`.

**What is still open** is shown by `known_issue_minutes_under_a_missed_plan_...`.
