# A second download undid the first

**Found by** an independent, model-run test of recent fixes.

**How it showed.** Two operators downloaded plan 1, and each applied an edit by a restart. The second removed the first one's customer and its rule.

**Cause.** The plan had kept the first download's `# Based on plan 1`, and every file with that line passed for an edit of it.

**Fix.** A folder's file with that line must keep every change of a line since the plan that it names. A true edit of such a line cannot be told from a second download, so it is refused until its first line is deleted.

**Test.** `a_download_that_kept_its_line` in `crates/front/floodwall/tests/folders/`, and `regressions/ops/second_download_undoes_the_first.py`.
