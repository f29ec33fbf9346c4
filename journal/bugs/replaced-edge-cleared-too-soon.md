# A replaced machine's working edge was cleared too soon

**Found by** an independent, model-run test of plans, restores, keys and tokens.

**How it showed.** A running machine was replaced, and the new enforcer started before its GoBGP did. The old one withdrew its routes, so the router had no filter for a rule in force. The fix for [a replaced machine that blocked for good](replaced-machine-blocks-for-good.md) had brought this in.

**Cause.** The old enforcer was told to clear its edge as soon as the new one was connected.

**Fix.** It is told only while the new one's last report says that its edge lacks no filter. The cost is that the old edge keeps its filters, ended ones too, for as long as the new one fails or lacks any.

**Test.** `a_replaced_enforcer_keeps_its_filters_while_its_successors_edge_fails` in `crates/front/floodwall/tests/folders/`. The script is `regressions/ops/replaced_edge_cleared_before_successor_carries.py`.
