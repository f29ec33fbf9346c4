# An unrelated router held a moved rule without end

**Found by** an independent, model-run test of the core.

**How it showed.** A router that carried nothing to the victims had an unknown sampling rate. After a reload moved their rows, three of eight rules still stood at 760 s. A restart of all replicas held all eight.

**Cause.** The doubt about a collector's share ended after ten minutes, but that about a router's had no end.

**Fix, in part.** It ends once the rule's readings have lacked that router for ten minutes for the same reason. A minute without the gap, or a gap of another kind, starts a new doubt.

**Still open.** The rule should end after 60 s. That needs the shares to pass between shards and to outlast the replicas, which was not tried. By the code, a router that brought the target's usual traffic to the new shard is still valued at that part of the flood after the ten minutes, which can hold the rule until the router is mended.

**Test.** `a_router_whose_share_nobody_remembers_holds_a_rule_for_ten_minutes` in `crates/shard/aggregator/tests/shard/evidence.rs`. `regressions/rules/moved_rule_held_by_unrelated_router.py` is right with `WAIT=700`, and a known issue without.
