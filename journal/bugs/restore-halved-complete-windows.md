# After a restore from before a shard was added, complete windows lacked that shard

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Windows that had been complete with 40,000 packets were complete with 20,000, for the two minutes that they are kept.

**Cause.** A replica said how many shards share a window by the plan of its second. The restored plan keeps its old first second, so it stood for those windows too.

**Fix.** A window also goes by the plans under which it was counted. A controller that does not know one of its shards refuses it.

**Test.** `a_window_still_says_how_many_shards_counted_it_after_a_restore_from_before_one_was_added`, and `regressions/ops/restore_halves_complete_windows.py`, which was wrong before the fix.
