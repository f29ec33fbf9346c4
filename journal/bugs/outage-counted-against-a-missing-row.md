# An outage of every session counted against a missing row

**Found by** a model-run tester.

**How it showed.** A router withdrew a prefix, stopped for 30 s and returned. With `--keep-missing 25s` the row went at the first look afterwards.

**Cause.** A look that found no session failed before it was recorded, so the looks on either side of the outage seemed to follow each other. An outage between two runs of cron was as invisible.

**Fix.** Time counts only between looks that saw the very same sessions, by the second at which GoBGP says that each began. [The decision](../what-a-bgp-sync-may-conclude.md) has the options.

**Test.** `time_around_a_lost_session_does_not_count_even_if_no_look_saw_the_loss`, and `regressions/ops/outage_of_every_session_counts_as_missing.py`.
