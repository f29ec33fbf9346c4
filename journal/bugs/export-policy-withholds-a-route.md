# A rule was installed though an export policy withheld its route

**Found by** reading the code. It was a known issue with a test that was expected to fail.

**How it showed.** With `default-export-policy = 'reject-route'`, GoBGP sent the routers nothing, and every rule said `installed`.

**Cause.** The enforcer read only GoBGP's global table, which export policies do not touch.

**Fix.** If GoBGP has an export policy, the enforcer also reads what its neighbours are sent, until it has seen each route go to one. A route that goes to none makes its rule `pending`. A new rule can say `installed` for the second until the next reading. A daemon that refuses these calls is taken to withhold nothing, as before. They have been run against GoBGP 3.10, and not against version 4.

**Cost.** One more small call a second, and under an export policy a second listing of the routes.

**Test.** `a_route_is_installed_just_while_an_export_policy_lets_it_out` in crates/control/enforcer/tests/edges.

**What failed on the way.** A neighbour's address was first read from the wrong field, from memory.

**What is still open** is shown by `known_issue_a_route_that_an_export_policy_...`.
