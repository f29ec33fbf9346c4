# On a full disk, a shorter retention deleted nothing

**Found by** an independent, model-run test of the disks, as a lead that it had no time for.

**How it showed.** On a sparse file with 100 free blocks, a replica whose retention had been halved deleted nothing, and soon saved nothing either.

**Cause.** The database needs free blocks even to delete. Each time it was opened again, the minutes that were waiting came first, took those blocks, failed, and closed it.

**Fix.** Deletion comes first after each opening.

**Limit.** With no free block at all, deleting even one minute failed in each of three files that were tried, and 64 blocks were enough for the one that was given them. The runbook therefore says to free some space as well.

**Test.** `a_little_room_on_a_full_disk_goes_to_deletion_before_the_minutes_that_wait` in crates/shard/archive/src/tests/full.rs.
