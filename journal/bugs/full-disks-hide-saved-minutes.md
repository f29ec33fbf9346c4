# Full disks hid saved minutes

**Found by** an independent, model-run test of the counts.

**How it showed.** With all three disks full, half of the requests for a saved minute were refused.

**Cause.** After a failed write redb refuses reads too. The store stayed closed for 2 s, and the next vote closed it again.

**Fix.** It is opened again at once for reading, with redb's own writes kept in memory, so that needs no room at all. Every 2 s it tries to open for writing. Queries wait through the change, and one that met the failure runs again.

redb's own read-only mode would not do, since it refuses a file that needs recovery.

**Test.** `saved_minutes_are_read_from_a_disk_that_is_full` in crates/shard/aggregator/tests/shard/keeping.rs, and `regressions/counts/full_disks_hide_saved_minutes.py`.
