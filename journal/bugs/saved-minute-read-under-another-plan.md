# A saved minute was read under another plan

**Found by** an independent, model-run test of the counts.

**How it showed.** After a restore with no controller's backup, a saved minute had lost both of its heavy hitters.

**Cause.** A minute named its plan by number, and was read under whichever plan had that number. The plan was needed only to know of rows with no traffic inside a busy subnet.

**Fix.** A minute now holds an empty cell for each such row, and is read with no plan at all. Minutes of 0.3.0 and 0.4.0 lack those cells, so for an idle row narrower than a /24 they give an upper end where they gave zero.

Naming the plan by a digest was the first idea. The answer would still have changed once that plan was forgotten.

**Test.** `a_saved_minute_means_the_same_under_another_plan_with_its_plans_number` in crates/shard/aggregator/tests/shard/keeping.rs, and `regressions/counts/saved_minute_loses_hosts_after_restore.py`.
