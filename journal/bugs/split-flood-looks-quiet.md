# A flood split between two kinds of edge lost its rule

**Found by:** An independent, model-run test of the edges.

**How it showed:** With no fault, a flood at 1.8 times its limit came half through an edge that exports its discards and half through one that posts them. Its rule ended after 64 s.

**Cause:** The count took the larger of all export and all drops. That is only a lower bound when they are different packets. Stepping down used the same figure.

**Fix:** `rules/src/account.rs` is now the one account for the count and for escalation. Edges say how they count. While any edge can export matched traffic that it does not count, the upper bound is the sum, less the drops that are known to be exported.

**Test:** `what_one_edge_only_exports_adds_to_what_another_only_counts` in `crates/control/rules/tests/lifecycle/account.rs`, and `regressions/edges/mixed_edges_end_a_rule_in_mid_flood.py`. `truth.rs` judges every pair of six kinds of edge under three actions.

Adding the two for a step up was rejected. A BGP edge without `exports_discarded` may still export what it posts, and the sum would then blackhole a flood of half the size. So a split flood can step up late, or not at all.
