# Traffic that was not counted read as none, and a bound as exact

**Found by** an independent, model-run test of clients, and one of the operator's tools.

**How it showed.** A window or a minute from before a customer was added was a complete zero. `export` counted such minutes as exported, and also those in which no collector ran. Its summary gave an upper bound with no mark.

**Cause.** Only the series asked whether a scope had been counted. `export` gave a status only on rows, and the summary dropped each minute's precision.

**Fix.** Windows and minutes ask as the series do, and say `uncounted`. Their status and counts keep their types, so that existing programs can read them. `export` leaves such minutes out and says why, and a summary has `exact`.

**Test.** `uncounted_period_is_a_complete_zero.py` and `export_passes_over_blind_minutes.py` in `regressions/api`, and `a_minute_that_may_be_the_neighbours_traffic` in `crates/front/api`.
