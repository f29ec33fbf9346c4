# An edit that a start passed over was not reported

**Found by** an independent, model-run test of recent fixes.

**How it showed.** `alert_only` was turned off, on and off again by restarts. The last edit was not used, and `status` exited 0.

**Cause.** Files that had been in force before counted as known, even when they were an edit of the plan in force.

**Fix.** They are listed in `ignored_files` and in `status`. They still need a reload.

**Test.** `regressions/ops/repeated_edit_is_ignored_in_silence.py`.
