# One rival route in GoBGP ended the whole rule

**Found by:** An independent, model-run test of the edges.

**How it showed:** An operator discarded a flood's UDP by hand. The rule ended 64 s later as quiet, and its TCP route was withdrawn in mid-flood.

**Cause:** The enforcer forgot a filter once any of its routes lost to another. Its posted drops were ignored, and it was not reported as uncounted.

**Fix:** A filter that the edge was given keeps its meter, whether or not all of it is in effect. An edge in trouble also counts as one that matched traffic may pass.

**Test:** `a_filter_that_has_lost_one_route_to_a_rival_still_has_its_drops_counted` in `crates/control/enforcer/tests/edges/counters.rs`, and `regressions/edges/rival_route_ends_a_rule_in_mid_flood.py`.
