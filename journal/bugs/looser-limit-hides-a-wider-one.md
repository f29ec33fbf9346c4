# A narrower rate limit lifted a wider, stricter one

**Found by** an independent, model-run test of the edges.

**How it showed.** A /24 was limited to 1 Mbit/s. A limit of 10 Gbit/s on one of its hosts became the router's action for that host, while nftables kept the stricter one.

**Cause.** FlowSpec stops at the first match, and only wider filters that drop were repeated at a narrower rate limit.

**Fix.** Any wider filter that lets less through is repeated. Among the filters that are repeated at one destination, each now leaves to the stricter ones what those match, since a limit on one port would otherwise hide a drop of all UDP.

**Test.** `a_rate_limit_hides_no_wider_one_that_is_stricter` in crates/control/enforcer, which failed before the fix, and `regressions/edges/looser_limit_hides_a_wider_one.py`.
