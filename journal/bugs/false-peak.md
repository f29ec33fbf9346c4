# A late first report, or a reloaded ruleset, set a false peak

**Found by:** The project's own simulator (seed 12006726), and for the ruleset an independent, model-run test of the edges.

**How it showed:** Four seconds' drops in a filter's first report became its peak, which scaled every allowance, so a little loss held the rule. Loading a saved nftables ruleset gave a peak of 61,500 packets a second for 2,000.

**Cause:** A backlog was known only by the earlier pace, which a new filter lacks. A counter that had fallen was taken to have started from zero.

**Fix:** The sure rate is the mean since the report before, or since the filter was installed, and the earlier pace is gone. A counter that has fallen has grown by nothing.

**Test:** `a_first_report_that_is_late_is_marked_as_a_backlog_too` in `crates/control/enforcer/src/meter.rs`, the test in `edge/nftables.rs`, and the seed in `crates/testing/simulator/tests/rule_ends.rs`. `regressions/history/late_first_drop_report_holds_rule.py` and `regressions/edges/reloaded_ruleset_inflates_the_peak.py`.
