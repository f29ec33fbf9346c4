# One wrong clock could put an abandoned history ahead

**Found by** a review of [the fix that gave terms eras](backup-from-an-abandoned-history.md).

**How it showed.** In a test, one controller's clock was a year ahead at a start of the whole cluster. The cluster was later restored from an earlier backup, and one controller then got a backup from in between. Raft stopped on an assertion about committed entries.

**Cause.** Each controller named the era by its own clock, which at a start may not have been compared with the others yet, and the highest era won. The restored history's era was then below the abandoned one.

**Fix.** An era is named by the median of the clocks that the controllers report as they start. All of them have been heard at that point.

**Why that is safe.** Within one history no clock matters, since a new era is always above every ballot that any controller holds, and raising a term is always safe in Raft. Across a restore, the new era must be above the abandoned one. Both are true time if most controllers have the right time, which the guarantees assume anyway. Aggregators that ran on raise it further by the ballots that they hold.
No choice of term can do without some such assumption: if every node restarts, the restored controllers see the same bytes whatever the abandoned history did. Beyond the assumption, the later backup could still be recognised as it rejoins, by a log whose era no running controller has reached. That was not built, since it would have a member lower its vote.

**Test.** `one_wrong_clock_does_not_put_an_abandoned_history_ahead_of_the_restored_one` in `crates/control/consensus/tests/group/rejoining.rs`, which failed before.
