# After a shard's long outage, a minute was saved under a later owner

**Found by** a model-run tester.

**How it showed.** A shard was down for over five minutes while a row changed hands. The minute before the change gave that row's traffic to its next owner, whose token showed it. Two testers found it apart.

**Cause.** Plans were kept for five minutes and counts for an hour. The oldest kept plan then named the rows.

**Fix.** A plan is kept until no shard can count its seconds. Counts whose plan has gone all the same are left out. See the [four rules](../four-rules-for-rows.md).

**Test.** `a_plan_is_kept_while_a_shard_may_count_its_seconds`, the twins of the simulator, and `regressions/rows/long_outage_gives_traffic_to_the_next_owner.py`.
