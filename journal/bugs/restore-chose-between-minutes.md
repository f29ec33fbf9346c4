# A restore kept either a replica's minutes or the backup's

**Found by** a model-run tester, on real processes.

**How it showed.** A restore from a backup of over half the retention set aside all 1,430 minutes of the one surviving replica, and the manual then had them deleted. A newer backup that was restored after an older one lost its last minute.

**Cause.** The replica counted how many of the backup's minutes it lacked, and kept one of the two files.

**Fix.** It merges one into the other while it runs. [A restore merges](../a-restore-merges.md) has the design.

**Test.** `regressions/upkeep/old_backup_replaces_a_replicas_newer_minutes.py` and `regressions/upkeep/second_restore_leaves_out_newer_minutes.py`, and the aggregator's `a_replica_merges_all_that_is_sound_in_the_files_that_a_restore_leaves_it`.
