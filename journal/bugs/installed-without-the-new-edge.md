# A rule stayed `installed` though a new enforcer never had it

**Found by** an independent, model-run test of the life of a rule.

**How it showed.** An enforcer was added and not started. An earlier rule stayed `installed`, and a later one was `pending`.

**Cause.** The ledger's note that every edge had had a version outlived the plan that it was true of.

**Fix.** A new plan clears that note, and it only ever speaks for edges that a controller has not heard itself.

**Test.** `a_rule_is_pending_again_until_an_added_edge_has_it` in `crates/control/rules/tests/lifecycle/edges.rs`. `regressions/rules/installed_without_the_new_edge.py` is right.
