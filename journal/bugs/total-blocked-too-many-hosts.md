# A customer's total blocked more hosts than it needed

**Found by** an independent, model-run test that checked its record against the promises.

**How it showed.** Of four equally flooded hosts, three rules were enough, but 6 to 11 of 60 customers got four. A replica that had been cut off added rules after the floods had ended.

**Cause.** Each replica ranked nearly equal targets by its own sums, and all of their picks became rules.

**Fix.** Replicas take turns of 250 ms, and pick afresh once their customer has a rule that they did not count on. A controller ignores a pick from a replica that had missed such a rule. Choosing at the leader was not tried, since followers also send filters. A commit that takes longer than a turn can still let two replicas pick.

**Tests.** `replicas_that_rank_nearly_equal_hosts_differently_block_only_as_many_as_are_needed`, `a_pick_by_a_replica_that_had_missed_another_of_the_customers_rules_is_not_taken`, and in `regressions/matches/`, `replicas_block_more_of_a_total_than_needed.py` and `total_gets_every_replicas_picks.py`.
