# An upgrade lost the counts of a collector that had stopped

**Found by** a model-run tester, on real processes.

**How it showed.** Complete windows had 3,800 of its records, and the saved minute none. A collector that started over six seconds late after an orderly restart lost its counts likewise.

**Cause.** Replicas kept windows only in memory, and relied on a resend.

**Fix.** A replica that stops writes the windows that may not come again, as it already did for a retired collector.

**Test.** `regressions/upkeep/upgrade_loses_an_absent_collectors_counts.py`, and `windows_outlast_an_orderly_restart_of_all_three_though_no_collector_sends_them_again`.
