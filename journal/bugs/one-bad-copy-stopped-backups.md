# One flipped bit at one replica stopped every backup

**Found by** a model-run tester, on real processes.

**How it showed.** Each backup failed with "DB corrupted", though two replicas were sound.

**Cause.** The copies were checked only once the whole file had been written, and the same replica was chosen each time. A replica that knew of minutes which it lacked could be chosen too.

**Fix.** Each database is checked as soon as it is in the file. A bad one is taken back and named, and the next node is asked. A replica with unfetched minutes is not asked.

**Test.** `regressions/upkeep/one_damaged_replica_stops_backups.py`, and `no_replica_is_copied_that_catches_up_or_lacks_a_minute`.
