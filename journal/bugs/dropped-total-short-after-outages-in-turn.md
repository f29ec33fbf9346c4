# An attack's dropped total was short after the controllers were away in turn

**Found by** an independent, model-run test of the core under faults.

**How it showed.** Each controller was cut off for 12 s, one at a time. The total was 18% short, and complete.

**Cause.** Each controller keeps a running sum, which took the others' only at a restart.

**Fix.** A controller that hears every edge again after missing some reports takes the others' sums. If all of them miss reports with no chance to confer in between, the total is still short, and [is marked so](short-sums-marked-complete.md).

**Test.** `a_controller_that_missed_reports_asks_for_the_others_sums_once_it_hears_again` was written with the fix. `regressions/history/record_short_after_controllers_cut_in_turn.py` was wrong before it and is right.
