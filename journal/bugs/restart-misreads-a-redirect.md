# A restart at a full edge took off a redirect, or other customers' filters

**Found by** an independent, model-run test of the edges.

**How it showed.** If a redirect's cover was waiting, the redirect went. If its widening was waiting, two other filters went.

**Cause.** A restarted enforcer reads each filter's classes from its routes, but a redirect's route matches all traffic. No cover matched that much, and a widened rule seemed to hold all of its places already.

**Fix.** A redirect's classes come from the saved set of what the edge was given. If the disk lacks them, it gets the classes of its rule's first route, and is widened if there is room. In that case a waiting rule can take the further places that the redirect had kept for stepping down.

**Test.** `a_restart_changes_no_route_while_the_widening_or_the_cover_of_a_redirect_waits`, `regressions/edges/restart_drops_a_redirect_under_a_waiting_cover.py` and `regressions/edges/restart_widens_a_redirect_over_another_filter.py`.
