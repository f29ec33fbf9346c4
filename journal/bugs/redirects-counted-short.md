# Redirects were counted short, and crowded out a never-block route

**Found by** an independent, model-run test of the connectors.

**How it showed.** A never-block address stayed blocked under an `installed` rule, since the route that spared it was never sent.

**Cause.** A redirect's own route was not counted. The chosen filters then took more routes than the budget, and the surplus was skipped.

**Fix.** That route is counted. A rule that has no room for what it must spare leaves the edge, and is `pending`. At first every redirect took one more place in the budget, which [was too many](upgrade-takes-redirects-off.md).

**Test.** `redirects_inside_a_wider_rule_leave_no_block_without_what_it_spares` in crates/control/enforcer/tests/edges, which failed before the fix, and `regressions/edges/redirects_crowd_out_a_never_block_route.py`.
