# A rule that ended inside a wider one never left a real edge

**Found by** an independent, model-run test of the fixes to edges and hooks.

**How it showed.** A blackholed host's rule was withdrawn under a rule on its /24. The blackhole stayed, and such leftovers used up the budget.

**Cause.** The fix for [covers that do not fit](cover-displaces-filters.md) caused it. It kept any ended filter that a wider one covers, and removed it only as that wider one was newly admitted.

**Fix.** An ended filter is kept only while its cover is not among the chosen filters, and takes the cover's step.

**Test.** `a_filter_whose_rule_has_ended_goes_though_a_wider_one_covers_it` in `crates/control/enforcer/src/edge/room.rs`. `withdrawn_rule_inside_a_wider_one_stays.py` and `ended_rules_use_up_the_budget.py` in `regressions/edges/` are right.
