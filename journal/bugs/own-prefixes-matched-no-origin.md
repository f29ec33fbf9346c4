# The carrier's own prefixes matched no `origin_as`

**Found by** a model-run tester.

**How it showed.** A customer for the carrier's own services had its AS as `origin_as`. Its rows were removed while they were announced over iBGP.

**Cause.** A route with an empty path had no origin.

**Fix.** Such a route, and one that has not left a confederation, has the sending router's AS as its origin. That claims only addresses that are nobody else's. [The decision](../what-a-bgp-sync-may-conclude.md) says why. Our first version let a route that yields keep no row either, so a /24 went if its /23 lay in another customer's /16. Such a route now keeps its customer's rows.

**Test.** `the_carriers_own_as_claims_only_what_is_nobody_elses`, `regressions/ops/own_prefixes_match_no_origin.py` and `own_route_inside_another_row_keeps_nothing.py`.
