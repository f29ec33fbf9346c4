# A blocked flood was paged and reported as not blocked

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** A flood crossed the built-in 2 Gbit/s some 40 ms before its row's `host_pps`. Its page stayed critical, and neither its diversion nor a flood that really was not blocked was told. A report had twelve attacks for six floods.

**Cause.** The alert was paged at once and was an attack of its own. A page was updated only when it got graver.

**Fix.** An alert for a built-in limit is paged after a second, which is the time that detection is promised. If a rule replaces it by then, that rule's record has the whole flood and the alert counts as no attack. A page that says that a flood is not blocked is updated once rules have replaced all of its incident's alerts.

**Test.** `an_alert_that_a_rule_replaces_neither_stays`, `a_flood_that_crosses_a_built_in_limit_just_before` and `regressions/edges/blocked_flood_pages_as_not_blocked.py`.
