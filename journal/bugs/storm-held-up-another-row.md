# A storm on one row kept another row's flood from being judged

Known from the project's own checker, where 10,000 victims a shard hid other floods. A test now shows one cause without a clock: a replica that may poll only every 400 ms, 4,094 victims in one row, and a flood on another row that was not found in four seconds.

**Cause.** Targets were judged in the order in which they fell due, so a new flood waited behind the whole storm.

**Fix, in part.** The targets that are due take turns by row (`agenda.rs`).

**A storm on thousands of rows** still hid the next flood, since one round of them took longer than the flood lasted. Now every third turn goes to the row that fell due last, every third to the one that has waited longest for its first, and the rest to those that have had one.
`load::a_storm_on_thousands_of_rows_delays_no_other_flood` found nothing in four seconds before. At 23 different onsets the flood is now found within half a second. Newest first alone was not built, since it could starve the oldest for ever.

**Open.** No order gives a replica more time. In that test it can judge about 400 targets a second, and 718 of the storm's own 4,096 victims are never blocked. `known_issue_a_storm_that_a_replica_has_no_time_...` shows it.

**Test.** `load::a_storm_on_one_row_does_not_keep_a_flood_on_another_from_being_judged` failed before. The storm was not repeated on real processes.
