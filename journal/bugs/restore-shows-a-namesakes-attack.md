# After a restore, a token shows a namesake's attacks

**Found by** an independent, model-run test of restores. It is open.

**How it showed.** After a backup, a customer left and its name went to a new one, which was attacked. The backup was restored. A new token for the first customer then showed the second's attack, incident and minutes.

**Cause.** Records and minutes outlive a restore, and go by name. The restored state has lost the change that parted the two customers.

**What was considered.** No fix has been built. Starting every customer's token at the restore would be safe, but each restore would then hide all earlier history from all customers for good. Hiding only the time since the backup needs that time in the stored state, and a range in every search that now takes one second. The saved minutes and records do show the other customer's rows, so a controller could find such names after a restore and commit them. That is the fix to try.

**Test.** `ops/restore_shows_a_namesakes_attack` is expected to fail.
