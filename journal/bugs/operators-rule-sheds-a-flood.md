# An operator's rule shed a flood's protocol in mid-flood

**Found by** an independent, model-run test of the fixes to the ends of rules.

**How it showed.** An operator blocked TCP on a host whose UDP flood had a rule. After 62 s the UDP was let through, at 1.5 times the limit.

**Cause.** The operator's classes are taken out of each limit. The limit then no longer equalled the one that had been crossed, and got extra room for the host's usual TCP.

**Fix.** They are taken out of both sides of that comparison.

**Test.** `a_flood_stays_in_an_operators_rule_whatever_the_hosts_usual_traffic_of_the_rules_own_protocol` in `crates/control/rules/tests/lifecycle/account.rs`. The script is `regressions/rules/operators_rule_narrows_in_mid_flood.py`.
