# A drain overlooked a router that had just been split

**Found by** an independent, model-run test of recent fixes.

**How it showed.** Four seconds after half of a router's export began at a second collector, the first was drained, and a flood was not blocked.

**Cause.** Replicas left feeds younger than ten seconds out when they looked for split routers.

**Fix.** A drain does not count on an export that is warming up.

**What failed.** Letting young feeds pass for copies only once that is proved mended the script. But the dashboard's test of planned work then never got its drain, so that was undone. That test's two senders keep separate timers, and may not be true copies.

**Still open.** A part that has warmed up and is under ten seconds old may be overlooked. A part that has sent nothing for ten seconds is left out, since it may have moved, while its collector still calls the router live. `regressions/ops/drain_trusts_a_sparse_part.py` shows it.

**Test.** `regressions/ops/drain_just_after_a_router_is_split.py`.
