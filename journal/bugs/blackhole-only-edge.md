# An edge that cannot filter confirmed filters

**Found by** an independent, model-run test of the edges.

**How it showed.** Behind an edge with `blackhole` and no `flowspec`, a flood on a customer that had not opted in had no route, and its rule said `installed`.

**Cause.** The edge left out the filters that it could do nothing for, and confirmed the version all the same.

**Fix.** It reports them as lacking, with the reason, so the rule is `pending` and `status` says why. A blackhole-only edge beside a filtering one has routers of its own, so it keeps such rules `pending` too.

**Test.** `blackhole_routes_go_around_other_customers_and_need_the_customers_leave` in `crates/control/enforcer/tests/edges/bgp.rs` had expected the confirmation, and now expects the lack. So does one test in `escalation.rs`. The script is `regressions/edges/blackhole_only_edge_says_blocked.py`.
