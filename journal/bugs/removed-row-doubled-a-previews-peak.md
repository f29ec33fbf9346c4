# A removed row doubled a preview's peak

**Found by** a model-run tester.

**How it showed.** A reseller was removed in mid-minute, and `preview` blocked a steady 300 kpps for a peak of 591.

**Cause.** The peak of a row that has gone is added to that of the row around it. In the slice of the change, that row's own peak already holds the same traffic.

**Fix.** In that slice the larger of the two is taken. It can be too low only if both rows peaked together before the change.

**Test.** `a_row_that_is_gone_counts_in_the_one_around_it`, and `regressions/rows/removed_row_doubles_a_previews_peak.py`.
