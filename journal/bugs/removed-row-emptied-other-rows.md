# Removing an idle row threw away every customer's counts

**Found by** a model-run tester.

**How it showed.** A collector was paused for 14 s while an idle row was removed, and an unchanged row had 0 records in 8 windows. After an outage of the controllers, a late plan likewise emptied windows that had been counted. A mere change of a limit left such windows partial for good.

**Cause.** Any removal began a new era, and whole sketches and windows of another era were left out.

**Fix.** A replica keeps whatever the second's own plan would have sent it, and names it by that plan. See the [four rules](../four-rules-for-rows.md).

**Test.** `a_missed_plan_that_adds_no_row_costs_nothing`, `a_plan_that_comes_late_takes_only_a_removed_rows_counts`, `regressions/rows/paused_collector_loses_everyones_counts.py` and `regressions/rows/controllers_outage_empties_windows.py`. Two earlier tests expected an added shard to empty a window whichever shard its row went to. They now place the row, and one tries both shards.
