# Clocks that ran ahead for seconds emptied minutes

**Found by** a model-run reading of the journal.

**How it showed.** The controllers' clocks stepped ahead and came back within seconds. The minute that they had left was saved without the rest of its traffic.

**Cause.** 0.6.0 dropped the wait for a step to stand, so as to save every minute within 15 s.

**Fix.** Such a minute waits for up to seven seconds, which is what the promised 15 s leave. A step that stands and one that is taken back later [read the same](../minutes-marks.md) until the minute is due. It is then saved, and the rest of its traffic marks it superseded.

**What failed.** A wait of 60 s kept more counts, but broke the promise after every step that stood.

**Test.** `a_minute_that_clocks_leave_for_under_seven_seconds` and `the_minutes_on_both_sides_of_a_step_ahead` in `crates/shard/aggregator`.
