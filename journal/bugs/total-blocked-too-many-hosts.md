# A customer's total blocked more hosts than it needed

**Found by** an independent, model-run test that checked its record against the promises.

**How it showed.** Of four equally flooded hosts, three rules were enough, but 6 to 11 of 60 customers got four. A replica that had been cut off added rules after the floods had ended. In `soak/load.py --seed 5 --faults none`, all replicas had picked during a pause, and all picks became rules as it ended.

**Cause.** Each replica ranked nearly equal targets by its own sums, and all of their picks became rules.

**Fix.** Replicas take turns of 250 ms, and pick afresh once their customer has a rule that they did not count on. A controller ignores a pick from a replica that had missed such a rule. For 1.5 s, each pick that it has taken also stands in for one of any replica that had not counted on it. Deciding in the log would come too late, since filters go ahead of it. The turns stay so that all controllers hear the same picks first.

**Cost.** If a replica that sees too little picks first and nothing can be committed, a sibling's better pick waits for its first repetition after 1.5 s.

**Tests.** `replicas_that_rank_nearly_equal_hosts_differently_block_only_as_many_as_are_needed`, those on picks in `crates/control/rules/tests/lifecycle/totals.rs`, and in `regressions/matches/`, `replicas_block_more_of_a_total_than_needed.py` and `total_gets_every_replicas_picks.py`.

**Later.** After 1.5 s without a commit, all picks were still taken. That ended with [picks that are a function of the traffic](../picks-from-traffic.md).
