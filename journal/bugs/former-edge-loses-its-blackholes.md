# A stale bundle or an unfinished move withdrew every blackhole

**Found by** an independent, model-run test of the edges.

**How it showed.** The only enforcer that could blackhole restarted with an edge that could not. Its rules stepped down to filters, and the former GoBGP, which had only blackholes, was left with no route.

**Cause.** The enforcer reported the abilities of its new settings alone.

**Fix.** From its first report on, it adds those of each former edge that is not yet clear. So that this claim is true, a former edge that is still needed also takes the steps that the new one cannot.

**Test.** `a_former_edges_steps_and_hidden_drops_are_reported_until_it_is_clear`, `regressions/edges/stale_bundle_withdraws_blackholes.py` and `regressions/edges/former_edge_loses_its_blackholes.py`.
