# Two changes of leader during one slow `ban` left the host banned

**Found by** an independent, model-run test of the edges and hooks.

**How it showed.** A rolling restart stopped the leader during a `ban` of 20 s, and its successor during the `unban`. The `ban` took effect last, and no call followed it.

**Cause.** The ledger kept one call whose end nobody had seen. The unfinished `unban` replaced the `ban` there, so nothing was left to repeat against.

**Fix.** The ledger keeps which kinds of call may still be running, and when the last began. The two earlier values are stored as before.

**Test.** `regressions/edges/two_failovers_leave_a_ban.py` was wrong before the fix and is right. `a_call_is_repeated_though_a_later_one_than_its_opposite_was_left_running_too` was written with the fix.
