# A bit that flipped in a running controller's log moved a rule to another customer

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With a plan of 100,000 rows, one bit was flipped in the log's last page, and the controller was restarted after one more entry. It then listed 198.19.77.7 where the others listed 198.18.77.7, and an edge once followed it.

**Cause.** Entries relied on the database's checksums, which are verified only at a start. An append read the damaged page back, and copied it under a fresh checksum.

**Fix.** Each entry and value is followed by a checksum of its own, and an entry must be under its own index. A log that fails is set aside and refilled. This is a new disk format. Values that 0.3.0 and 0.4.0 wrote have no checksum, and are read as before until they are replaced.

**Test.** `an_entry_that_was_damaged_under_a_sound_page_counts_as_damaged` flips each bit of an entry. `regressions/ops/flipped_bit_in_running_log_moves_a_rule.py` was wrong before the fix.
