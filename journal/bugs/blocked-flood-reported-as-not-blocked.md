# A flood under a wider rule was reported as not blocked, and counts twice

Found by an independent, model-run test of the answers.

Only `subnet_pps` was chosen, and one host was flooded. The /24 got a rule and the host an alert. The host's report said
that the flood was not blocked, and the two records held 27 M of 13.5 M packets.

**Cause.** An alert is raised whatever wider rule stands, and the report went by the alert alone. The rule's readings and
drops hold the host's traffic.

**Fix.** An alert's report names the wider rules that held its target, and says that their figures may hold the same traffic.

**Not fixed.** Both records still hold the flood, and the dashboard, the hooks and the metrics count it as not blocked.
An edge counts drops by the filter, so the host's part cannot be taken out of the rule's record. Raising no alert would
change detection, and was not tried.

**Tests.** `an_alerts_flood_is_called_not_blocked_only_if` and `regressions/api/blocked_flood_reported_as_not_blocked.py`.
The open part is `regressions/api/flood_under_a_wider_rule_counts_twice.py`.
