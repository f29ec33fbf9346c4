# A moved rule ended while its flood's only router was silent

**Found by** an independent, model-run test of the core.

**How it showed.** A reload moved ruled hosts to other shards in a lull, and the flood's router then fell silent. Three of eight rules ended on quiet.

**Cause.** The new shard doubted a router's share only if it was zero. The target's usual traffic made it small instead.

**Fix.** Until a shard has proved the flood, or learned of it from a sibling, no router's share is known. A second that wholly lacks any router then has no bound, as with a collector. So more moved rules are [held for ten minutes](moved-rule-held-by-unrelated-router.md).

**Test.** `usual_traffic_is_not_taken_for_a_routers_share` in `crates/shard/aggregator/tests/shard/evidence.rs`. `regressions/rules/moved_rule_forgets_routers_share.py` is right.
