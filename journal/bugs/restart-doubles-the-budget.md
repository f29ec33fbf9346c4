# An enforcer's restart sent routers twice the budget

**Found by** an independent, model-run test of the edges.

**How it showed.** An enforcer restarted while its rules changed. The router held 180 routes on a budget of 100, and BIRD with a limit of 110 shut the session.

**Cause.** GoBGP's listing gave only keys, so routes from before the start were unknown, and were withdrawn last. Until a majority of the controllers had spoken they were not withdrawn or counted at all.

**Fix.** The listing now gives each route's destination and whether it spares. One rule orders every change: when the next new route would pass the budget, the next withdrawal comes first, and if nothing may be withdrawn, the route waits. At an edge that is quite full, a rule that a cover replaces can so go one update before its cover comes. That is the price of the budget.

**Test.** `a_router_that_closes_its_session_past_the_budget_keeps_it_through_a_restart_and_a_reload` in `crates/control/enforcer/tests/edges/truth.rs`, with a real BIRD, and the tests in `edge/bgp/changes.rs`. `regressions/edges/restarted_enforcer_doubles_the_budget.py` now sees 90 routes.
