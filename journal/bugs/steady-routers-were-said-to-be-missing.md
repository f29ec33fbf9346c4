# A description said that steady routers may be missing

**Found by** an independent, model-run test of the dashboard and the reports.

**How it showed.** Three floods had that warning. Of forty that began 125 ms apart, eleven had it.

**Cause.** A flood was described 1.7 s after its detection. But a replica calls a collector behind in a second until that has read to the end of the next. So every flood from the first 300 ms of a second had the warning.

**Fix.** The question also waits until 2.2 s after the start of that second. Taking such a collector for current would have hidden one that really is behind.

**Cost.** Half of all descriptions, and the pages that wait for them, come up to half a second later. Blocks do not wait for them.

**Tests.** `regressions/api/steady_routers_are_said_to_be_missing.py` and `an_onset_is_asked_for_after_the_next_second`.
