# A former leader's unban lifted a later rule's ban

**Found by** an independent, model-run test of the fixes to the edges.

**How it showed.** The leader restarted during a slow `unban`, and the host got a new rule. The slow call took effect last, and the `ban` was not repeated.

**Cause.** The end of the successor's `unban` deleted the record, with its note of the call that might still be running.

**Fix.** The record stays for the ten minutes in which that call is waited for. One more `unban` then deletes it, since only a call's end changes the record.

**Test.** `a_stray_unban_is_remembered_for_a_later_ban_and_then_forgotten` and `regressions/edges/stray_unban_outlives_its_record.py`.
