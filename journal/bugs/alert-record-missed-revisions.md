# An alert's record missed export that revised complete windows

**Found by** an independent, model-run test of answers and reports.

**How it showed.** The windows held 26 M packets, and the record said 6 M, as complete.

**Cause.** A window was never read again once it was complete.

**Fix.** A complete window is read again at ages of 35, 70 and 110 s. While any attack stands, a controller thus reads four or five windows a second where it read one or two.

**Test.** `an_alerts_record_takes_in_export_that_revises_complete_windows` failed without it. `regressions/api/alert_record_misses_revised_windows.py` is right.
