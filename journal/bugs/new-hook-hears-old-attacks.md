# A new hook was called for old attacks

**Found by** an independent, model-run test of the edges.

**How it showed.** While one hook was failing, a script was added. It banned twenty hosts whose rules had long ended.

**Cause.** A hook with no position began at the slowest hook's.

**Fix.** It begins at the newest event.

**Test.** `a_hook_that_is_added_begins_at_the_present_however_far_behind_another_is` in `crates/control/hooks/src/bans/tests.rs`. The script is `regressions/edges/new_hook_is_told_of_old_attacks.py`.
