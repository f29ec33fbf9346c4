# One filter that could not be installed kept all later rules pending

**Found by** an independent, model-run test of the edges.

**How it showed.** With one IPv6 rule and no session for it, ten later IPv4 rules stayed `pending`, though the router had them.

**Cause.** An edge confirmed only whole versions.

**Fix.** It confirms each version, and [names what it lacks](installed-while-nothing-is-dropped.md).

**Test.** The same two tests. `regressions/edges/one_stuck_filter_makes_every_rule_pending.py` is right.
