# Attack records were deleted early at 2 GiB

**Found by** the project's own notes.

**How it showed.** Once a controller's records took 2 GiB, the oldest went, whatever `retention_days` said and however large the disk was.

**Cause.** The records share a disk with the log of rules, which they must not fill, and a fixed size stood in for the disk's.

**Fix.** Records go only by age. Beyond 2 GiB they grow while the disk has 2 GiB free. Below that the controller records no more and raises an alert, as a replica does with minutes, and it copies from its peers once there is room.

**Cost.** If all three controllers are that full, new attacks have no record. Before, old ones lost theirs.

**Test.** `a_record_goes_by_the_age_of_its_end_alone` and `records_stop_growing_only_when_they_are_large_and_their_disk_is_nearly_full` in crates/control/attacks/src/tests.rs. They replace a test that was expected to fail, and that passed a small size to the deletion, which now takes none. No run has filled 2 GiB.
