# A failed disk and a quick restart left a minute unsaved

**Found by** an independent, model-run test of the counts and the disks.

**How it showed.** One replica's syncs failed, and it ran on. Another restarted just as a minute ended. That minute was still unsaved 75 s later. With the first replica dead, which is the worse fault, it was saved.

**Cause.** The replica with the failed disk gave no promise, but still greeted its siblings. So they did not take it for absent, and made no pledges, by which one vouches for the other after a restart.

**Fix.** A replica greets only while it can write.

**Test.** `a_replica_that_restarts_at_once_beside_a_failed_disk_helps_to_save_the_minute` in crates/shard/aggregator/tests/shard/damage.rs, and `regressions/counts/failed_disk_and_restart_leave_minute_unsaved.py`.
