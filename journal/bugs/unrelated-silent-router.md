# A silent router that never carried a flood held its rule for eleven minutes

**Found by:** An independent, model-run check of a record of requests under faults.

**How it showed:** With a slow commit, the rule went 648 s after its flood.

**Cause:** Collectors name a flood's routers only once its rule is committed. What no router was named for was charged to any gap at that collector.

**Fix:** A router that was silent throughout the proof is charged only with what it has been named for.

**Test:** `a_router_that_was_silent_throughout_the_proof_did_not_carry_what_no_router_is_named_for` in `crates/shard/aggregator/tests/shard/evidence.rs`, and `regressions/history/unrelated_silent_router_holds_rule.py`.

A router that falls silent after such a flood still holds it, since nothing shows that it carried none.

The first fix passed its test and not the script. A silent router keeps its window open, so the gap is only in the collector's outlook when the proof is noted.
