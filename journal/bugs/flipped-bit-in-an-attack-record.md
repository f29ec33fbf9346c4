# One flipped bit raised an attack's peak on every controller

**Found by** an independent, model-run test of the counts and the disks.

**How it showed.** One bit was flipped in a running controller's file. A peak of 800,000 packets read 1,848,576, and after a rolling restart all three had that.

**Cause.** The database is checked only as it is opened, the values had no checksum, and a merge takes the larger figure. A page that made the database panic would also have ended the controller.

**Fix.** Each head, detail and minute of a curve ends with a checksum of itself and its key. A failed one, or a panic in the database, sets the file aside, and it is refilled from both peers.

**Limit.** What 0.3.0 and 0.4.0 wrote has no checksum, and is checked only at each start until it ages out. Unlike minutes, records are not salvaged from the file that was set aside.

**Test.** `no_flipped_bit_changes_a_record_unnoticed` and `a_value_under_another_key_is_damaged` in crates/control/attacks/src/tests/damage.rs, `a_panic_in_the_use_of_a_database_is_taken_for_damage` in crates/base/node/tests/cluster/disk.rs, and `regressions/ops/flipped_bit_spreads_through_attack_records.py`.
