# Drops were judged by the wrong class's limit, both ways

**Found by:** An independent, model-run test of the controllers.

**How it showed:** A rule ended while its edge dropped SYNs at three times `syn_pps`, because its crossing had named the host's limit. And a rule for SYN and UDP never ended, because the host's usual UDP was held to the SYN limit.

**Cause:** Edges do not count by class. All drops weighed on a class's limit if a crossing had named it, and none otherwise.

**Fix:** Drops weigh on every limit whose class the filter matches, less what the export shows to be of other classes. For a limit that was never crossed, the target's traffic from before the flood is taken off too. What stays in doubt holds the rule, says so, and gets the long hold and a look. Missing records no longer weigh on the limit of a class that the flood never had.

**Test:** `drops_that_the_export_shows_to_be_udp_are_not_judged_by_the_syn_limit` and the three tests after it in `crates/control/rules/tests/lifecycle/account.rs`. `regressions/rules/hidden_syn_flood_looks_quiet.py` and `syn_limit_holds_mixed_rule.py`.

Weighing every limit with no allowance for usual traffic was rejected: behind an edge that hides its drops, any busy host with a SYN limit would lose its TCP for 30 minutes. The price is that a hidden flood of a class that was never crossed can pass for usual traffic which has stopped.
