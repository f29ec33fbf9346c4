# A stopped collector's spool can save low minutes (open)

**Found by** an independent, model-run test of recent fixes.

**How it showed.** After an orderly stop and the loss of all three replicas' disks, a minute of 6,000 records was saved again with 1,100. After a restore from a backup with an older plan, the minute before was saved as partial, with no records. In 0.6.0 both minutes were absent.

**Likely causes.** The spool holds the last deltas of a saved minute, but not which minutes were saved. A restored plan knows only the backup's plan numbers, so deltas from a later plan are dropped.

**Fix.** None has been tried. For the first, the collector could write `Outbox::saved` with its spool.

**Test.** `bequest_saves_a_second_version.py` and `restore_saves_the_minute_before_empty.py` in `regressions/history/` are expected to fail.
