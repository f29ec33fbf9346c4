# A collector was drained just as its cut from the replicas healed

**Found by** an independent, model-run test of the [earlier fix](drain-just-after-the-aggregators-restart.md).

**How it showed.** Only one collector got a router's IPv6 records. It was cut off from the aggregators while they restarted, and its drain was accepted as the cut healed. An IPv6 flood then passed.

**Cause.** After 11 s, a replica says that it has compared the exports even if it does not hear some collector. That says nothing of what the unheard one gets, but it was believed when that very collector was to leave.

**Fix.** A collector that reports live routers to the controllers, and that half or more of a shard's replicas do not hear, is neither drained nor retired. The request first waits up to 6 s for that to end.

**Cost.** A collector that is cut off from the replicas for good must be stopped first, or be retired with `--allow-removal`. One that the controllers do not hear either counts as stopped, as before, and is judged by what was last known of it.

**Tests.** `nothing_is_known_to_stand_in` in `crates/front/api`, and `ops/drain_just_after_a_cut_heals`.
