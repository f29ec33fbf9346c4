# An enforcer's quick restart passed a second off as whole

**Found by** an independent, model-run test that checked its record of requests against the promises.

**How it showed.** An edge posted a pulse of drops, and its enforcer was stopped and started within the same second. The rule ended 43 s after the pulse. In a soak, such a restart left a record that said `complete` with 808,000 of 910,000 drops.

**Cause.** The new process reported the second in which it started like any other, though its predecessor had taken some of that second's drops with it. The controllers saw no silence.

**Fix.** An enforcer does not report the second in which it started. The controllers then treat that second as they do any silence. Reporting on a stop would not have covered a kill.

**Cost.** Every start of an enforcer leaves one more second unknown.

**Test.** `a_second_in_which_the_enforcer_restarted_is_not_reported` in crates/control/enforcer/tests/edges, which failed before the fix, and `regressions/history/quick_enforcer_restart_ends_rule_early.py`.
