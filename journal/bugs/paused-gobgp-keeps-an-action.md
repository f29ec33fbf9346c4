# A pause of GoBGP left a route with the wrong action

**Found by** an independent, model-run test of routers, edges and hooks.

**How it showed.** A rule was changed to a rate limit and back while GoBGP was stopped for 10 s. The router kept the rate limit, and floodwall showed `drop`.

**Cause.** The update timed out, and GoBGP carried it out on waking. The enforcer still took the route to have its old attributes.

**Fix.** A route's attributes are forgotten before an update is sent, so after a failure it is announced again.

**Test.** `regressions/edges/paused_gobgp_keeps_the_wrong_action.py` is right, and so is `a_route_whose_update_timed_out_is_announced_again` in `crates/control/enforcer/tests/edges/truth.rs`.
