# Attack records and a whole restore

**Found by** an independent, model-run test of the operator's tools. Both bugs are open, and no fix was built.

**Two attacks are merged.** After a whole restore, one controller got a later backup from the abandoned history. An alert there had the id of a new one, and the new one's record took on its peak of 3 Mpps. Ids come from counters in the ledger, which a restore sets back, and records are merged by id alone.
Ids that depend on the time would need a new kind of log entry, since old entries must replay to the same ids. Refusing to merge would need a rule for which record keeps the id. The script is `regressions/ops/later_backup_merges_two_customers_attacks.py`.

**`suggest` learns a blocked flood.** The replicas kept the minutes of a flood whose record was lost with the restore, and `suggest` raised the limit above it. It takes no record for no attack.
Each controller notes the minutes that it has run through, but those notes are not copied. Going by them would make a controller with a new disk doubt all history. Once they are copied with the records, they would also mend [the zeros after a restore](restore-turns-gaps-into-zeros.md). The script is `regressions/ops/suggest_learns_a_blocked_flood_after_restore.py`.
