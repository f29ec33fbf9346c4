# Late data did not mark a minute superseded

**Found by** an independent, model-run test of the counts.

**How it showed.** A record of five million packets for a saved minute marked nothing if its collector was paused for 3 s, or if the replicas had restarted.

**Cause.** Any delta over 2 s old was taken for a resend of what the minute already had.

**Fix.** A minute notes when it was added up, and any record that was read later supersedes it. A series shows a superseded minute as partial.

**Test.** `a_late_record_supersedes_its_minute_however_late_its_delta_and_after_a_restart` in crates/shard/aggregator/tests/shard/keeping.rs, and `regressions/counts/late_record_marks_nothing.py`.
