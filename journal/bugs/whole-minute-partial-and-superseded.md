# A minute with every record was saved partial, and marked superseded

**Found by** a model-run tester.

**How it showed.** Two replicas were cut off for 145 s while the third heard everything. It showed in one run of three.

**Cause.** The third's old draft, which lacked only a sibling, was agreed first. The complete draft that followed had the greater merit, and any greater merit superseded a minute.

**Fix.** [A minute waits for what it is owed](../what-a-minute-is-owed.md). A minute is superseded only by a version with other counts.

**Test.** `a_minute_that_one_replica_had_alone_is_not_superseded_by_the_same_counts`, and `regressions/history/whole_minute_is_saved_partial_and_superseded.py`.
