# Copies that left at different moments counted twice

**Found by** an independent model-run test of routers' exports.

**How it showed.** Each destination's datagrams left once a second, half a second apart. Complete windows held 200%.

**Cause.** Parcels were compared, and left out, only within 200 ms of each other's sending.

**Fix.** A parcel stands for all the time since its feed's last, so two with the same record always overlap. Waits grow by the other feed's usual pause.

**Test.** `copies_that_leave_at_different_moments_count_once` in `crates/collect/collector/tests/streams/unequal.rs`, and `regressions/exports/copies_sent_at_other_moments_count_twice.py`.
