# The pager said "Blocked" while nothing was dropped

**Found by** an independent, model-run test of the edges.

**How it showed.** Behind an edge that could not filter, PagerDuty got a `warning` that began with "Blocked".

**Cause.** A message was worded from the rule alone, and sent as it was committed.

**Fix.** A message for people waits up to three seconds for the edges, and says how many have the rule. If none has, it is `critical`. No second message follows when the edges get it later. JSON events are unchanged, and carry the rule's `state`.

**Test.** `the_pager_is_not_told_that_a_flood_is_blocked_while_no_edge_has_its_rule` in `crates/front/floodwall/tests/hooks.rs`. One test there withdrew its rule before the edge had confirmed it, and now waits for the first messages. The script is `regressions/edges/blackhole_only_edge_says_blocked.py`.
