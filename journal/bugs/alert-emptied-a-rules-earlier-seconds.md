# An alert emptied earlier seconds of its target's rule's curve

**Found by** an independent, model-run check of clients' records under load.

**How it showed.** In a pause, a second vector raised an alert on a blocked host. The rule's curve lost the usual traffic of the 13 s before, and those points stayed complete. Eleven of them were in no record.

**Cause.** Such an alert [looks back for its onset](passed-flood-reported-as-blocked.md), and the rule gave up its unmatched traffic in all of those seconds.

**Fix.** The rule gives up only the seconds that the alert's record shows. Those begin two before its detection, and include any earlier one that may hold its flood. Behind late export, the two calm seconds before the onset are then on both curves, but not in the alert's volume. It costs nothing.

**Test.** `a_rule_keeps_the_usual_traffic_of_the_seconds_before_an_alerts_flood`.
