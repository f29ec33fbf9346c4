# A paused replica stopped the replay of a minute

**Found by** a model-run tester.

**How it showed.** One replica was paused, the others crashed 30 s later, and all returned 310 s after that. The minute was saved with 3,200 of 6,000 records.

**Cause.** The collector had forgiven the paused replica what the other two had acknowledged. Those asked for no replay, since a sibling had run through those seconds.

**Fix.** [A minute waits for what it is owed](../what-a-minute-is-owed.md). Any replica asks for the deltas of a window that has lacked them for ten seconds.

**Test.** `what_two_replicas_lost_while_the_third_was_paused_is_saved`, and `regressions/history/paused_replica_stops_the_replay.py`.
