# Clocks that ran ahead saved later minutes as empty

**Found by** an independent, model-run stress test.

**How it showed.** All clocks ran five minutes ahead for 15 s. A later, undisturbed minute stayed saved with none of its 6,000 records.

**Cause.** Collectors close the seconds that a step skips. The replicas made windows of those closes, and saved them.

**Fix.** A replica notes the minutes that a step skips whole, and makes no window in them. After a step back it takes back its candidates for minutes that have not begun.

That was not enough when the wrong clocks passed a minute's end, so the minute in which such a step lands is not saved until the step has stood for 60 s. Clocks that stay ahead for longer still save the minutes that they pass, and those minutes' real traffic later only supersedes them. Nothing tells that from clocks that have been put right.

**Test.** `a_minute_that_a_step_ahead_skips_is_not_saved` and `clocks_that_run_ahead_for_seconds_past_a_minutes_end_do_not_save_it` in crates/shard/aggregator/tests/shard/keeping.rs, and `regressions/stress/clock_blip_saves_future_minutes_empty.py`.
