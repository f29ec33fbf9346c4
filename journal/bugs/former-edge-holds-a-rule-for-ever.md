# With a former edge, ordinary traffic counted twice

**Found by** an independent, model-run test of the fixes to the edges.

**How it showed.** After a move to an edge with `exports_discarded`, a host at 0.6 times its limit was still blocked 110 s after its flood.

**Cause.** The fix in [former-edges-drops-are-not-counted](former-edges-drops-are-not-counted.md) reported all drops as unexported while there was a former edge. They were added to the same packets in the export.

**Fix.** That part is undone, so the present edge's settings say how drops count. A report cannot say which drops were exported. By reading, a flood that is split between a former nftables edge that hides it and such a new edge, with each part under the limit, can therefore be taken for quiet. It is then seen whole and blocked again, whereas the false block had no end.

**Test.** `regressions/edges/former_edge_holds_a_rule_for_ever.py`, with and without `--hung`.
