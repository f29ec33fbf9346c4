# nftables took 15 s for many rules on ICMP and other protocols

**Found by** an independent, model-run test of the edges.

**How it showed.** With 2,900 such rules, a flush was undone in 14 to 16 s, and one more rule took 2 s.

**Cause.** Each rule had an anonymous set of protocol numbers, and making thousands of sets is slow in the kernel.

**Fix.** The rules compare the numbers one by one.

**Test.** `regressions/edges/nftables_slow_with_many_icmp_rules.py` now gives 1.5 s and 0.12 s. `many_rules_need_no_sets` in `crates/control/enforcer/src/edge/nftables.rs` checks the text.
