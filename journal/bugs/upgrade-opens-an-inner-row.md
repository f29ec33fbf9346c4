# An upgrade opened a hole in a rule in force

**Found by** an independent, model-run test of the fixes to the edges.

**How it showed.** A /16 had `divert_bps`, and the same customer's /24 inside it had not. After an upgrade from 0.4.0, a rule on the /20 around that row let its flood pass, at an edge that could not divert at all. A rule whose target such rows filled was lost altogether.

**Cause.** [An earlier fix](diversion-takes-neighbours.md) put such a row among the rule's spared ranges, which hold at every step, plain filtering included.

**Fix.** That part is undone, since an unfiltered flood is worse than a detour through the customer's own scrubber. The detour was [mended later](wide-diversion-takes-an-inner-row.md).

**Test.** `a_filter_protects_its_customers_inner_row_that_is_never_diverted` in crates/base/policy, which failed before the fix, `regressions/edges/upgrade_opens_an_inner_row.py` and `upgrade_ends_an_operators_rule.py`. It replaces a test that demanded the hole.
