# Clocks that ran ahead for seconds emptied minutes

**Found by** a model-run reading of the journal.

**How it showed.** The controllers' clocks stepped ahead and came back within seconds. The minute that they had left was saved without the rest of its traffic.

**Cause.** 0.6.0 dropped the wait for a step to stand, so as to save every minute within 15 s.

**Fix.** The wait is back. A step that stands and one that will be taken back [read the same](../minutes-marks.md) until the second step, so the 15 s and the counts cannot both be kept. A fault may cost time and not data, so such a minute is late by up to 60 s.

**Test.** `a_minute_that_clocks_leave_early` and `clocks_that_run_ahead_for_seconds` in `crates/shard/aggregator`.

**Tried and undone.** A wait of 7 s keeps the 15 s that are promised. But a step that is taken back after 7 to 60 s then loses counts for good, which is worse than a late minute.
