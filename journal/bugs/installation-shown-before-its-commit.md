# A rule's installation was shown before its commit

**Found by** a model-run test that followed the manual's restore.

**How it showed.** `installed_at` was 10 s later after a restore.

**Cause.** Answers worked it out from the edges' reports until the log had it.

**Fix.** Only the committed time is shown, so a rule is `pending` for one commit longer.

**Test.** `a_rule_is_pending_then_installed` in `crates/control/rules`. `regressions/manual/back_up_and_restore.py` no longer waits for that commit.
