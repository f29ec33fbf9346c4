# Copies that left at different moments counted twice when they were sent again

**Found by** an independent model-run test of the core.

**How it showed.** A router's two buffers left half a second apart. After the replicas restarted, earlier windows were complete at twice the truth.

**Cause.** A replica made each parcel reach back to the one before, but could not do so among deltas that came out of order.

**Fix.** The collector does that, since it always knows the sending before.

**Test.** `resent_copies_count_once_though_they_left_at_different_moments` in `crates/collect/collector/tests/streams/restarts.rs`, and `regressions/exports/resent_copies_count_twice.py`.
