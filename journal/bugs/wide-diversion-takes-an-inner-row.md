# A wide diversion took its customer's inner row that had not opted in

**Found by** an independent, model-run test of the connectors.

**How it showed.** A /16 had `divert`, and the same customer's /24 inside it had not. A diverted rule around that row sent its traffic to the scrubber too.

**Cause.** A rule leaves alone only the ranges that it spares, and those hold at every step. Sparing the row [opened a hole](upgrade-opens-an-inner-row.md).

**Fix.** The rule stays as it is, and the edge works out from its own plan which rows a diversion leaves out. Unicast routes are cut up around them. Under a redirect they get a route with no action, and the rule's filter is repeated there. A target that such rows fill is only filtered.

**Cost.** Under a redirect, each such row takes one route more than the filter does. An edge with no `flowspec` does nothing for such a row.

**Test.** `a_wide_diversion_only_filters_an_inner_row_that_has_not_opted_in` in crates/control/enforcer, and `a_target_that_undiverted_rows_fill_is_only_filtered` in crates/base/policy. They replace a test that was expected to fail, which asked for a change to the filter itself.
