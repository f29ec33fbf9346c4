# A drain hid half of a router's traffic

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** An undeclared router sent different records to two collectors. One was drained and stopped, and a flood in its half was not blocked.

**Cause.** Any export of an undeclared router was taken for all of it.

**Fix.** Replicas report the routers with a feed of which another of their collectors has no copy. Those count as declared parts do.

**Test.** `a_router_is_split` in `crates/shard/aggregator`. The script is `regressions/ops/drain_hides_half_a_router.py`.
