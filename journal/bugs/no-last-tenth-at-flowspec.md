# A FlowSpec edge kept no tenth for large floods

**Found by** an independent, model-run test of the edges.

**How it showed.** Fifty small floods took two routes each of a budget of 100. A flood at 40 times its limit and an operator's rule were not blocked.

**Cause.** Only the controllers kept the tenth, and they count rules. The edge gave its routes to whoever came first.

**Fix.** Ordinary filters may take nine tenths of an edge's routes. A committed filter does not say how large its flood is, and that changes with no new version. So an edge that is short of routes asks, and a controller names the large floods and the operators' rules.

**Test.** `the_last_tenth_of_the_routes_waits_for_a_large_flood` in `crates/control/enforcer/tests/edges/truth.rs`, and `edges_are_advised_of_operators_rules_and_of_floods_that_have_grown_large` in `crates/control/rules/tests/lifecycle/edges.rs`. The script is `regressions/edges/no_reserve_at_a_flowspec_edge.py`.

**What failed on the way.** The first version judged a flood by its rule's evidence and peak, and the script stayed wrong. A flood is proved just as it passes its limit, and the peak rises only with counted drops. The second took the latest crossing, but replicas send none for traffic that a rule already matches. The readings of the export show the size, about two seconds into the flood.
