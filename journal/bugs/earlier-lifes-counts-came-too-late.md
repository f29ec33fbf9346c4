# A restarted collector's older counts came after their minute was saved

**Found by** a model-run tester.

**How it showed.** A collector was restarted in good order during a shard's outage. On a network of 50 Mbit/s, the minute was saved with 1,483 to 4,476 of its 6,000 records.

**Cause.** Its lives were resent in the order of their random numbers, and no minute waited for an earlier life. Reading the code showed a third fault: deltas over five minutes old were forgiven to the first replica that connected, before they had been sent.

**Fix.** [A minute waits for what it is owed](../what-a-minute-is-owed.md). Lives are resent oldest first, and only a replica that is away is forgiven anything.

**Test.** `a_minute_waits_for_the_deltas_of_a_collectors_earlier_life`, `earlier_lives_are_resent_oldest_first_however_old_and_a_replica_is_told_when_it_has_them`, and `regressions/history/restarted_collectors_older_counts_come_too_late.py`.
