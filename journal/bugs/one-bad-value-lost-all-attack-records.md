# One bad value made a controller give up all its attack records

**Found by** an independent, model-run test of earlier fixes to attack records.

**How it showed.** With one flipped bit on each of two controllers and a new disk in the third, 118 sound records were reduced to stubs. Version 0.4.0, which had no checksums, kept them. And a file that was set aside on a full disk never got its tables, so it was never refilled.

**Cause.** A failed checksum was treated like a damaged page, which sets the whole file aside. Tables were made only as a file was loaded.

**Fix.** A failed checksum deletes only the records that have a bad value, and the controller then copies from both others. Every use of the database makes the tables if they are lacking. A damaged page sets the file aside, and [its sound values are taken over](bad-pages-lost-all-attack-records.md).

**Test.** `a_damaged_value_costs_only_its_own_record` and `a_database_that_was_made_without_its_tables_gets_them_and_counts_as_new` were written with the fix. `two_flipped_bits_lose_all_attack_records.py` and `records_never_refill_after_a_full_disk.py` in `regressions/counts/` were wrong before it, and are right.
