# A storm on one row kept another row's flood from being judged

Known from the project's own checker, where 10,000 victims a shard hid other floods. A test now shows one cause without a clock: a replica that may poll only every 400 ms, 4,094 victims in one row, and a flood on another row that was not found in four seconds.

**Cause.** Targets were judged in the order in which they fell due, so a new flood waited behind the whole storm.

**Fix, in part.** The targets that are due take turns by row (`agenda.rs`).

**Open.** A storm on thousands of rows still delays the next one, which `known_issue_a_storm_on_thousands_of_rows_delays_no_other_flood` shows. So does one whose alarms the replica cannot take in. Both need more processor time or less work.

**Test.** `load::a_storm_on_one_row_does_not_keep_a_flood_on_another_from_being_judged` failed before. The storm was not repeated on real processes.
