# A backup lacked what one follower had missed of an attack

**Found by** a model-run tester, on real processes.

**How it showed.** A follower was paused for 35 s. The cluster showed a peak of 1,500 kpps, and the backup had 500.

**Cause.** The API joins every controller's record, and the backup took one.

**Fix.** It takes every controller's file, and the restored controllers copy from each other as usual. That makes the records' part of a backup three or five times as large.

**Test.** `regressions/upkeep/backup_lacks_what_its_controller_missed.py`.
