# After some restores, a token still showed a namesake's traffic

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** After a backup, a customer's name went to a new one. After the restore, a token for the first showed the second's data in three cases that the [earlier fix](restore-shows-a-namesakes-attack.md) misses. Each happened in 3 of 3 runs.

- The restored controllers started first, and the other nodes restarted about 75 s later. A minute that was saved in between showed the second customer's hosts.
- The controllers were started on their backups before the restore was declared, and a rule of the backup ran out. The token showed the attack, its incident, its report and its minutes.
- The restore was made under 0.6.0, before the upgrade. The token showed the attack.

**Cause.** This comes from reading the code. The forgotten time ends as the restore begins, but nodes on old keys go on counting and saving under the lost plan. A rule's expiry commits before any node objects to the old disks, and dates the state as current. The converter notes no forgotten time for an earlier release's restore.

**Fix.** [Customers have ids](../customer-ids.md), which minutes and attack records carry.

**Tests.** `ops/slow_restore_shows_a_namesake`, `ops/restore_after_a_rollback_shows_a_namesake` and `ops/restore_under_060_shows_a_namesake` failed before it.
