# With no enforcer left, rules said `installed`

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The only enforcer was retired. New rules were `installed`, and `status` exited 0.

**Cause.** "Every edge has it" was true of no edges.

**Fix.** A rule needs at least one edge to be installed, and a cluster with no enforcer is listed as a problem.

**Test.** `with_no_edge_no_rule_is_installed` in `crates/control/rules/tests/lifecycle/edges.rs`. The script is `regressions/ops/no_enforcer_says_installed.py`.
