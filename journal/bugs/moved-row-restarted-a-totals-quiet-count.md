# A total's rule began its quiet count again when its row changed hands

**Found by** a model-run tester.

**How it showed.** The rule ended 96 to 98 s after its flood, in place of 64.

**Cause.** Every second was judged by the total of the newest plan's owner, which no replica had been reading.

**Fix.** Each second is judged by the owner of its own plan, and the replicas read the next owner's total from the commit on.

**Test.** `regressions/rows/moved_row_restarts_a_totals_quiet_count.py`.
