# A block with thousands of small customers inside got no FlowSpec route

**Found by** an independent, model-run test of routers, edges and hooks.

**How it showed.** A /16 held 3,100 neighbouring /30s of other customers. Its rule needed more routes than the whole budget, so the carpet was never blocked.

**Cause.** Each spared range took a route of its own.

**Fix.** Neighbouring ranges share a route. The same rule now takes six. A rule whose spared ranges still need more than the budget stays `pending`, and `status` says why.

**Test.** `neighbouring_spared_ranges_share_a_route` in `crates/control/enforcer/tests/edges/truth.rs`. `regressions/edges/many_inner_customers_no_block.py` is right.
