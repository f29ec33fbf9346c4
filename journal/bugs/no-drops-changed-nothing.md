# An edge's count of no drops changed nothing

**Found by** an independent, model-run test with real packets.

**How it showed.** A rule showed `0 pps` dropped for 100 s while its whole flood passed, and `status` exited 0.

**Cause.** Matches were judged only against the export. The counters served to hold a rule, and never to check it.

**Fix.** The account compares what the filter should hit with what the edges dropped. If that falls far short and the rest is over the limit, the leader widens the rule to its classes, and then to whole protocols. After that, `status` and `FloodwallFloodNotStopped` report it. [The journal](../surely-stopped.md#believing-the-counters) has the thresholds.

**Tests.** Those in `crates/control/rules/tests/lifecycle/misses.rs`, and `regressions/matches/counters_widen_a_rule.py`.
