# An enforcer that was retired while it was away kept its filters for good

**Found by** an independent, model-run test of the edges, and one of the operator's tools.

**How it showed.** An enforcer was cut off for 20 s around its retirement. It ran on, and went on dropping with no rule in force.

**Cause.** It learned of its retirement only from a plan, and the controllers refused its connections ten seconds after that plan.

**Fix.** A controller that refuses an enforcer for being no member tells it the version of its plan. If that is newer than the enforcer's own, the enforcer clears its edge and its saved set. An enforcer whose key was replaced is still a member, is told nothing, and keeps its filters. Admitting retired enforcers until they confirm would have left their keys valid.

**Test.** `an_enforcer_that_was_away_while_it_was_retired_clears_its_edge_for_good` in `crates/control/enforcer/tests/edges/simulated.rs`. The script is `regressions/edges/retired_during_a_blip_blocks_for_ever.py`.
