# A backup from an abandoned history split the controllers

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The whole cluster was restored from Monday's backup, and three rules were added. One controller then got Tuesday's backup. It became the leader, the edge lost the three rules, and the controllers disagreed for good while every health check passed.

**Cause.** The restored cluster used the abandoned history's terms again, unless the aggregators had run on and remembered them. So the abandoned log passed for a longer one, and Raft took different entries for the same.

**Fix.** Controllers that all start together begin a new era of terms, whose high bits are the time in seconds. Every abandoned log is then an older one. That is not enough where it has a snapshot, which Raft takes for committed. So a starting member that has had no part in the era of another's last entry drops its log and snapshot, and copies them again.

**Cost.** A controller that is a moment late for a start of the whole cluster may copy a state that it already had. Terms are now large numbers.

**Test.** `a_disk_from_a_history_that_a_restore_abandoned_catches_up_like_any_old_one` in `crates/control/consensus/tests/group/rejoining.rs`. The script is `regressions/ops/newer_backup_splits_restored_controllers.py`.
