# A cover pushed other customers' filters off the routers

**Found by** an independent, model-run test of the edges.

**How it showed.** Two rules became a cover that spared twenty addresses, and so took 21 routes. Nine other floods got through, and their rules said `installed`.

**Cause.** The edge ranked a cover, at its full size, with the filters that it already held. The controllers counted rules, and knew nothing of routes until an edge was over its budget.

**Fix.** An edge reports its free routes, and the leader makes no cover that would take more. The new flood gets an alert. If a cover does not fit all the same, the edge keeps the filters that it was to replace, and displaces nothing.

**Test.** `a_cover_that_does_not_fit_displaces_nothing_and_leaves_its_members_standing` in `crates/control/enforcer/src/edge/room.rs`, and `a_flood_waits_with_an_alert_if_the_only_cover_spares_more_than_an_edge_has_routes_for` in `crates/control/rules/tests/lifecycle/edges.rs`. `regressions/edges/cover_pushes_other_customers_blocks_off_the_routers.py` is right.
