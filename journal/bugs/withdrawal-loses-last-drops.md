# A withdrawal in mid-flood loses its last second's drops

**Found by** an independent, model-run check of a soak's record.

**How it showed.** A rule was withdrawn while its filter dropped. Its last second said `dropped: 0` and complete, and a rule under two seconds old had complete totals with 280,000 of 640,000 drops. Version 0.4.0 loses the same drops, and marks them incomplete.

**Cause.** By reading: the enforcer forgets a filter's unreported count with the filter. The guard for a flood that goes on past its record does not apply to a record of one second.

**Still open.** It was found by the last check, with no time left to test a fix.

**Test.** `regressions/history/withdrawal_loses_last_drops.py` is expected to be wrong.
