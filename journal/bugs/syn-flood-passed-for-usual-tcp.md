# A hidden SYN flood passed for its host's usual TCP

**Found by** an independent, model-run test of the ends of rules.

**How it showed.** The edge dropped SYNs at three times `syn_pps`, and the rule ended after 63 s, because the host had had ordinary TCP before the flood.

**Cause.** Edges do not count by class. For a limit that no crossing had named, one and a half times the earlier traffic was taken off the drops, although connections die once their packets are dropped.

**Fix.** Only the export can show that drops are of another class. Readings no longer carry a target's earlier traffic.

**Test.** `hidden_drops_beyond_the_usual_traffic_weigh_on_a_limit_that_no_crossing_named` in `crates/control/rules/tests/lifecycle/account.rs` had asserted the early end. `regressions/rules/hidden_syn_flood_passes_for_usual_tcp.py` is now right.

**The price.** Hidden ordinary TCP over `syn_pps` and a hidden SYN flood of that size send the same reports, so one of the two must be judged wrongly. Holding is the safe side: the rule says why it stays, and is lifted to look after 30 minutes. This reverses the choice in [drops-and-class-limits.md](drops-and-class-limits.md).

**Since narrowed** by [usual-tcp-held-a-rule.md](usual-tcp-held-a-rule.md).

**Not chosen.** Crediting the usual traffic unless SYNs were in the proof would have passed the script, and missed a SYN flood that begins under the filter.
