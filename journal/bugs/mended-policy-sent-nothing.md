# A mended export policy made an unsent rule `installed`

An independent, model-run test of edges, hooks and alerts found this.

A rule waited behind GoBGP's export policy. The operator mended that, and the rule turned `installed`, though the router had had no update.

GoBGP's outbound table shows what the present policy would send, and a new policy sends nothing by itself.

The enforcer now remembers what each session was let have. A route that may have been kept back counts only after a soft reset of that session. The policy may change while the enforcer is away, so each start resets every session too. The cost is one repeat of the table for each router.

The tests are `a_router_is_sent_what_a_mended_set_lets_out_even_if_the_enforcer_was_away` and `a_route_is_installed_just_while_an_export_policy_lets_it_out`.
