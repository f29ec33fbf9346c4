# A limit that had been raised still blocked

**Found by** a model-run tester.

**How it showed.** A limit was raised among many other changes, and two controllers crashed. When they returned, a host at 3% of its new limit was filtered. In a soak, a removed row likewise went on counting for its former owner.

**Cause.** A gathered plan was acknowledged at once, but handed out and judged by only after a later commit.

**Fix.** Each controller hands it out and judges by it once its second is near, and the answer waits until a majority have applied it. See the [four rules](../four-rules-for-rows.md).

**Test.** `an_acknowledged_change_reaches_the_nodes_in_time`, `controllers_that_may_not_vote_yet_refuse_just_the_filters`, and `regressions/rows/raised_limit_is_ignored_after_an_outage.py`.
