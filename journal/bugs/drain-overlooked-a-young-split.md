# A drain overlooked a router that had just been split

**Found by** an independent, model-run test of recent fixes.

**How it showed.** Four seconds after half of a router's export began at a second collector, the first was drained, and a flood was not blocked.

**Cause.** Replicas left feeds younger than ten seconds out when they looked for split routers.

**Fix.** Young feeds count, and pass for copies only once that is proved. A drain does not count on an export that is warming up.

**Still open.** A part that has sent nothing for ten seconds is left out, since it may have moved, while its collector still calls the router live. `regressions/ops/drain_trusts_a_sparse_part.py` shows it.

**Test.** `a_router_is_split_if` in `crates/shard/aggregator`, and `regressions/ops/drain_just_after_a_router_is_split.py`.
