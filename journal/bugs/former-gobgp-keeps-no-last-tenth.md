# A former GoBGP gave its last tenth to nobody

**Found by** an independent, model-run test of the edges.

**How it showed.** While the new GoBGP had no session, an operator added a rule at 9 of 10 routes. No edge blocked it.

**Cause.** The former edge was fitted with an empty set of large floods.

**Fix.** The handover carries that set, and an enforcer asks for advice each second while it has a former edge.

**Test.** `regressions/edges/former_gobgp_keeps_no_last_tenth.py` was wrong, and is right. It has no Rust test.
