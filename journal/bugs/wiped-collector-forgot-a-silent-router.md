# A wiped collector forgot a silent router when every replica restarted

**Found by** a reading of the manual's limits.

**How it showed.** Windows were complete without that router.

**Cause.** Replicas had the collector's roster on disk, but did not give it back, since it may be of any age.

**Fix.** They give it back apart from a live one. The collector awaits its routers unless it has a newer roster, and confirms no rate by it.

**Cost.** If the replica's disk is old too, windows are partial for up to ten minutes for routers that are gone.

**Tests.** `a_silent_router_is_awaited_though` in `crates/collect/collector/tests/streams/returns.rs`.
