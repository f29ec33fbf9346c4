# A restore over damaged controllers never finished

**Found by** a model-run tester, on real processes.

**How it showed.** All three stayed "catching up", and no new backup could be taken.

**Cause.** The old attack records were kept to be merged, and the controller waited until they could be read.

**Fix.** It takes what is sound page by page, names the file in its log, keeps it aside and goes on. A file in a later format is passed over likewise.

**Test.** `regressions/upkeep/damaged_records_stop_a_restore.py`, and `what_is_sound_of_damaged_newer_records_is_merged_too`.
