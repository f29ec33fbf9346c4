# Clocks that ran ahead saved later minutes as empty

**Found by** an independent, model-run stress test.

**How it showed.** All clocks ran five minutes ahead for 15 s. A later, undisturbed minute stayed saved with none of its 6,000 records.

**Cause.** Collectors close the seconds that a step skips. The replicas made windows of those closes, and saved them.

**Fix.** A replica notes the minutes that a step skips whole, and makes no window in them. After a step back it takes back its candidates for minutes that have not begun.

A minute whose end the wrong clocks do pass is still saved, as partial, and its real traffic later only supersedes it. Nothing tells that from clocks that have been put right.

**Test.** `a_minute_that_a_step_ahead_skips_is_not_saved` in crates/aggregator/tests/shard/keeping.rs, and `regressions/stress/clock_blip_saves_future_minutes_empty.py`.
