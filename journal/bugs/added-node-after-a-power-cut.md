# After a power cut, nodes that were added later were refused

**Found by** an independent, model-run test of the controllers.

**How it showed.** With one controller missing, an added enforcer never got a filter.

**Cause.** A controller that may not vote judged by the plan on its disk, but took its members from its files.

**Fix.** It takes the members from that plan too. The plan is not known to be in force, so it tells no enforcer that it is retired.

**Test.** `after_a_power_cut_a_majority_admits_a_node_that_its_files_lack` in `crates/front/floodwall/tests/folders/` fails on 0.4.0. `regressions/rules/added_edge_after_power_cut.py` is right now.
