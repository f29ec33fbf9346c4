# Restarted controllers forgot an edge's share, and ended its rule in mid-flood

**Found by:** An independent, model-run check of a record of requests under faults, and a test of the controllers.

**How it showed:** After a rolling restart in a lull, or while the rule was `pending`, a silent edge that was dropping the flood counted for nothing.

**Cause:** Shares lived only in memory. A quiet second after a restart passed for the edge's share, and an edge never heard was doubted only if the rule was installed everywhere.

**Fix:** The ledger keeps each rule's 16 largest shares, a bound on the rest, and the edges that have shown none. A widening makes that list void. An unknown share may be of any size, so raising the limit no longer frees the rule. Valuing it at the flood's peak was not enough, since a quick block hides that too.

**Test:** `an_edges_share_outlives_a_restart_in_a_lull` and its neighbours in `crates/control/rules/tests/lifecycle/shares.rs`. `regressions/history/restart_in_a_lull_forgets_edges_share.py` and `regressions/rules/pending_rule_ends_in_mid_flood.py`.

Every share of every rule would be 400,000 entries at the carrier's load. The notes follow the seal key under a third tag, so ledgers of 0.4.0 open unchanged, and `released.rs` opens two. Replayed entries can leave notes that an old snapshot lacks, so no transition reads them.
