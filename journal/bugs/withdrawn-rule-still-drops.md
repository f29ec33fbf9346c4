# A withdrawn rule went on dropping, and was listed nowhere

**Found by** an independent, model-run test of the edges.

**How it showed.** An enforcer restarted while it reached only the leader. Fifteen seconds after a withdrawal the kernel still dropped, and `/filters` was empty.

**Cause.** An enforcer removes nothing from a real edge until a majority of the controllers have sent their sets, but it took the filter off its list all the same.

**Fix.** One controller that is in touch with a majority now vouches for the set when the edge asks. Until then, a filter that may not be removed stays listed.

**Test.** `a_filter_that_may_not_be_removed_yet_stays_listed_until_one_current_controller_vouches` in `crates/control/enforcer/tests/edges/truth.rs`. `regressions/edges/withdrawn_rule_still_drops_unseen.py` is right.
