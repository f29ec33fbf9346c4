# The seconds before a row existed were complete zeros

**Found by** an independent, model-run test of answers and reports.

**How it showed.** With 50 kpps flowing to a network that was nobody's, its earlier seconds read as complete zeros once it had a row. So did a pinned minute on the dashboard.

**Cause.** Only the history of minutes asked whether the subject had been in the plan.

**Fix.** Every point of a series of seconds, pushed or asked for, is a gap if it is empty and the plan of that second had no such row. A pinned period asks the series. `/counts` still gives 0, since INTERFACE.md wants a row for each target and counts only customers' addresses.

**Test.** `the_seconds_before_a_row_was_added_are_gaps_and_an_idle_rows_are_zeros` failed without it. The browser test of the pinned minute was written with the fix. `regressions/api/seconds_before_a_row_are_complete_zeros.py` is right.
