# A shard that had been cut off saved its minutes empty

**Found by** a model-run tester.

**How it showed.** After a cut of 190 or 310 s, every minute of the cut was saved with 0 of 186,000 records, though the collector kept and resent them all.

**Cause.** Each replica had drafted the minutes empty, and their wait had run out during the cut. They were agreed as soon as two replicas met. Windows over 125 s old were forgotten too, so the resends were thrown away.

**Fix.** [A minute waits for what it is owed](../what-a-minute-is-owed.md). A replica that has been out of touch takes no silence for a dead collector.

**Test.** `replicas_that_were_each_cut_off_save_what_the_collectors_kept`, `a_shard_that_was_cut_off_as_a_whole_saves_what_the_collectors_kept`, and `regressions/history/cut_off_shard_saves_empty_minutes.py`.
