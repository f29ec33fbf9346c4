# Rules said `installed` while the routers had nothing

**Found by** an independent, model-run test of the edges.

**How it showed.** Fifteen seconds after GoBGP was killed, the router had no route. The rule, its state at that edge and `/filters` all said that it was installed.

**Cause.** An edge reported only the versions that it had once held in full, and a version was never taken back.

**Fix.** Each report also names the filters that are not in effect now, or says that none is known to be. A rule is `installed` only while no edge lacks it. `/filters` lists the part of each filter that is in effect.

**Test.** `a_stuck_filter_is_named_alone_and_none_is_listed_once_gobgp_has_stopped` in `crates/control/enforcer/tests/edges/truth.rs`, and `a_rule_is_installed_only_while_every_edge_has_it_whatever_becomes_of_other_rules` in `crates/control/rules/tests/lifecycle/edges.rs`. `regressions/edges/installed_while_routers_have_nothing.py` is right.
