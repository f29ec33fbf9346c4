# One bad page on each replica lost minutes that had sound copies

**Found by** an independent, model-run test of the counts and the disks.

**How it showed.** Two replicas each had one zeroed page, in different minutes, and the third got an empty disk. The refill met each bad page in turn, and 13 of 56 saved minutes were gone, though all three replicas answered 200.

**Cause.** A replica that met a bad page set its whole file aside and counted on its siblings, which were about to do the same. Nothing read that file again.

**Fix.** A replica on a new database first takes over every minute whose checksum is right from the file that it set aside, and the marks of superseded minutes. Until then it is not ready, denies no minute, and sends no inventory, since an inventory also says what a replica lacks. A restart begins that pass again.

The file is read page by page, without the database. Opening it for reading would not do: one bad page can refuse the opening, or hide everything under it.

A fetch that goes unanswered is now asked of the other sibling, since the first may list a minute that it cannot read.

**Limits.** The disk needs room for both files. Only the last file that was set aside is kept.

**Test.** `two_damaged_files_and_an_empty_disk_lose_no_minute_that_has_a_sound_copy` and `a_minute_stays_superseded_when_every_file_is_damaged` in crates/shard/aggregator/tests/shard/damage.rs, and `regressions/counts/two_bad_pages_lose_the_archive.py`. `two_bad_pages_at_a_cold_start.py` beside it spoils the files while all three replicas are stopped, so that it can judge a debug build too.
