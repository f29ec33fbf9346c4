# A former GoBGP ignored the never-block list, kept withdrawn rules and lost diversions

**Found by** an independent, model-run test of the connectors.

**How it showed.** While the new edge had no session, the former one went on blackholing a new never-block address and dropping for a withdrawn rule, and its diverted /24 was withdrawn.

**Cause.** Its settings were forgotten, so the enforcer could only withdraw routes, and chose them by address alone.

**Fix.** The settings are saved with the device, in a table of their own, and a former edge is driven by the same code as the present one. A GoBGP that was left in the very restart that upgraded from 0.4.0 has no saved settings. It only has routes withdrawn, as before, but keeps its diversions.

**Test.** `a_former_gobgp_follows_the_rules_and_the_plan_until_the_new_one_takes_over` in crates/control/enforcer/tests/edges, which failed before the fix, and `regressions/edges/former_gobgp_ignores_never_block.py`. `former_gobgp_loses_a_diversion.py` is beside it.
