# Copies from two addresses doubled windows that were sent again

**Found by** an independent model-run test of the core.

**How it showed.** Every node restarted while the router was quiet. Earlier windows were then complete at twice the truth, and their minute was saved so.

**Cause.** A replica learned which addresses were copies only from live clues, and a delta that was sent again had none.

**Fix.** Each delta names its sources' groups, and a replica that has no clues of that time links them. Deltas that 0.6.0 spooled get an empty list.

**Test.** `resent_copies_from_two_addresses_count_once_though_their_router_has_fallen_quiet` in `crates/collect/collector/tests/streams/restarts.rs`, and `regressions/exports/restart_doubles_complete_windows.py`.
