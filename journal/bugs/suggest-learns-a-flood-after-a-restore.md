# After a restore, `suggest` learned a blocked flood

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A flood of 1 Mpps across three minutes was blocked. The controllers were restored from an earlier backup, and the replicas kept their minutes. `suggest` raised the host's limit from 200k to 3 M, and did not warn.

**Cause.** The flood's record went with the abandoned history, and `suggest` took no record for no attack.

**Fix.** Each controller notes twice a minute that it is recording, and keeps the union of its own times and its peers'. `suggest` leaves out every slice with a break of over a minute, and says how many there were. It refuses a period whose first day is all unwatched, as it does one whose first day is unsaved, or one quiet hour would set a week's limits.
Where no controller has noted any time, the whole life of the log counts as watched, so an upgrade leaves nothing out.

**A first idea.** The store's table of minutes lived through looked like enough. It is not copied, so a new disk would have doubted all history, and copying it would have changed when records are deleted.

**A fault of the first fix.** `regressions/api/suggest_learns_flood_behind_cache.py` turned wrong. Its quiet slices lie beside breaks, and without them an attack's alert filled most of the rest, which passes for how the row lives. A row now keeps its limits if that depends on the unwatched slices.

**What stays.** A backup of 0.3.0 or 0.4.0 has no such times. Restoring one sends the same bytes as an upgrade, so the time since that backup counts as watched.

**Cost.** A slice in which every controller was down for over a minute is left out too.

**Tests.** `only_the_time_since_the_backup_is_unwatched_whichever_disks_are_replaced_later` in `crates/control/attacks`, and `a_flood_at_a_time_that_the_record_of_attacks_lacks_is_not_learned` in `crates/front/api`. Both use what the fix added, and the second shows the wrong limit when given no times. The script is `regressions/ops/suggest_learns_a_blocked_flood_after_restore.py`.
