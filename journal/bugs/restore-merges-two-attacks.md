# After a restore, two customers' attack records merged

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** acme's alert `a1` was only in Tuesday's backup. After a whole restore from Monday's, bolt's alert was `a1` too. One controller then got Tuesday's backup, and bolt's record took acme's peak of 3 Mpps.

**Cause.** Ids come from the ledger, which a restore sets back. Records are stored by id and beginning, but four places went by the id alone: resuming an unfinished record, taking a peer's running sums, joining a saved record with an unsaved one, and copying from a peer.

**Fix.** All four now go by the beginning too. The leader puts a new command, `DateAlerts`, ahead of each batch with an alert, which raises the counter to a thousand times the time in milliseconds. Old entries replay as they did.
An abandoned record that was unfinished would now have gone on for ever. A controller ends such a record where it broke off, once it is 150 s old, no peer knows an end, and the ledger has no such rule.

**What stays.** A rule's id is a hash of its target and of that target's last end, so that any controller can name a filter before its commit. The first rule on a target after a restore can therefore have the id of an abandoned rule on that same target. The two records stay apart, and the id finds the later one.

**Cost.** An alert's id is now as long as a rule's.

**A wrong turn.** The decider first added the command itself, which broke a test that counts its commands. It belongs with the leader's other housekeeping.

**Tests.** The three in `crates/control/attacks/src/tests/restoring.rs`, and `an_alert_after_a_restore_has_an_id_that_the_abandoned_history_did_not_use` in the controller's. All failed before. The script is `regressions/ops/later_backup_merges_two_customers_attacks.py`.
