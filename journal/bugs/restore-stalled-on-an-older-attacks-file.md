# A restore stalled on an earlier release's attack records

**Found by** an independent, model-run test of restores.

**How it showed.** The controllers were restored with the new program, from data folders that 0.6.0 or 0.4.0 had written. None became ready until `attacks-newer.redb` was removed, which held the only copy of the newer records.

**Cause.** The converter chooses its step by a database's name, and did not know that one.

**Fix.** It converts the file as it does `attacks.redb`.

**Cost.** The file is converted in memory, since it is only read.

**Tests.** `ops/restore_refuses_an_older_attacks_file`, and `the_attack_records_that_a_restore_takes_over` in `crates/front/convert`.
