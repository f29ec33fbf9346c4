# The routers' counters made a diverted flood look quiet

**Found by:** An independent, model-run test of the edges.

**How it showed:** With the routers' counters posted and the scrubber's not, diversions of steady floods were withdrawn three times in 100 s.

**Cause:** One flag said that counters had been posted, and it vouched for routers and scrubber alike.

**Fix:** The scrubber's posts carry `"scrubber": true`, and only they vouch for a diverted filter.

**Test:** `the_routers_counters_do_not_vouch_for_a_diverted_flood` in `crates/control/enforcer/tests/edges/counters.rs`, and `regressions/edges/routers_counters_end_a_diverted_rule.py`.

Two ways to do without the new field were rejected. A routers' poller may name a diverted target with zeros, and it goes on reporting real drops until BGP has converged. So neither a post that names the target nor one with drops shows that the scrubber is counted.
