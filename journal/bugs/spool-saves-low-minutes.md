# A stopped collector's spool saved low minutes

**Found by** an independent, model-run test of recent fixes.

**How it showed.** After an orderly stop and the loss of all three replicas' disks, a minute of 6,000 records was saved again with 1,100. After a restore from a backup with an older plan, the minute before was saved as partial, with no records. In 0.6.0 both minutes were absent.

**Causes.** The spool held the last deltas of a saved minute, but not which minutes were saved. A restored plan knows only the backup's plan numbers, so deltas from a later plan were dropped as strays.

**Fix.** The saved minutes go on the spool in the same transaction as its deltas. A plan that a restore has undone counts with the backup's last, in the seconds before the restore.

**Test.** `the_spool_never_holds_a_delta` in the collector and `a_plan_that_a_restore_has_undone` in the aggregator. The scripts are `bequest_saves_a_second_version.py` and `restore_saves_the_minute_before_empty.py` in `regressions/history/`.
