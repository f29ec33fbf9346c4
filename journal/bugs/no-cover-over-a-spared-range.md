# At a full FlowSpec edge, no cover could spare a range

**Found by** an independent, model-run test of the edges.

**How it showed.** Two floods of five routes each had a never-block address between them. Their cover would have taken 6 of the edge's 10 routes, but was never made, and the second flood passed for good.

**Cause.** A cover was charged a route for each range that it newly spared, and got no credit for the routes of the rules that it replaced.

**Fix.** It may use the routes that it frees, as long as one is left over. The controller counts the fewest routes that a filter's classes can take, since only the edge knows the true number.

**Test.** `a_full_edge_gets_a_cover_that_spares_a_range_if_that_frees_routes` in `crates/control/rules/tests/lifecycle/covers.rs`, and `regressions/edges/no_cover_over_a_spared_range_at_a_full_edge.py`.

**What failed on the way.** Crediting all the rules inside made a /20 where a /24 and one host took as few routes, which an older test caught. Only what merging two rules frees counts.

A cover that frees nothing is still not made, and a rule that the edge has no room for stays `pending`.
