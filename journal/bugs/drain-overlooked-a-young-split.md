# A drain overlooked a router that had just been split

**Found by** an independent, model-run test of recent fixes.

**How it showed.** Four seconds after half of a router's export began at a second collector, the first was drained, and a flood was not blocked.

**Cause.** When they looked for split routers, replicas left out feeds that were younger than ten seconds, or had been silent for as long.

**Fix.** Every feed counts until it has moved or is forgotten. Two pass for copies if that is proved, or if ten seconds have shown no miss. So a part that has stopped can refuse a drain for six minutes.

**What failed.** A first form of this was undone, because the dashboard's test of planned work never got its drain. That test had two senders with separate timers, whose records' times need not agree. It now sends each datagram to both collectors.

**Test.** `drain_just_after_a_router_is_split.py` and `drain_trusts_a_sparse_part.py` in `regressions/ops/`.
