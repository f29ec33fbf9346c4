# A narrower rule opened a hole in a wider one

**Found by** an independent, model-run test of the edges.

**How it showed.** A host's rate limit passed UDP through a /24 that dropped everything. At a FlowSpec edge, the route by which a /20 spared a /24 also exempted it from the /16's rule.

**Cause.** In FlowSpec the first match decides, and the nftables edge copied that.

**Fix.** In nftables, what a rate limit lets through goes on to the wider filters. In FlowSpec, the wider rule's routes are repeated at the narrower destination. RFC 8955 has a bit that asks a router to go on matching, but it would depend on each vendor.

**Test.** `a_route_that_spares_or_limits_hides_no_wider_drop` in `crates/control/enforcer/tests/edges/truth.rs`. `what_a_rate_limit_lets_through_still_meets_a_wider_filter` in `nftables.rs` had asserted the hole, and now asserts that it is closed. `regressions/edges/narrower_rule_opens_a_wider_one.py` is right.
