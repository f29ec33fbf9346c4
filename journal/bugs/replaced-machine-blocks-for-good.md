# A replaced machine that booted again blocked for good

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A machine was replaced as dead, and later came back. Its enforcer put its saved filters into nftables, though their rules had ended, and kept them.

**Cause.** Only an enforcer whose name is no member was told to clear its edge. One with a replaced key was just refused.

**Fix.** It is told too, while another process is connected with the key in force and [carries every filter](replaced-edge-cleared-too-soon.md). Until then it may be all that guards its edge, as it is between a rotation of its key and its restart.

**Test.** `a_replaced_enforcer_clears_its_edge_once_its_successor_runs` in `crates/front/floodwall/tests/folders/`. The script is `regressions/ops/replaced_machine_blocks_for_good.py`.
