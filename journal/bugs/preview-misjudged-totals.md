# A preview misjudged a customer's total

**Found by** an independent, model-run test of the dashboard and the reports.

**How it showed.** It said that a total would only alert, and applying it blocked two addresses. It said nothing of a raised total that was still crossed, and was sure of one that a limit on UDP forestalled. Its peaks were the limits themselves, or one row's traffic with no mark.

**Cause.** Totals were judged in four places, each by one row's `alert_only`. None knew of limits by protocol or of the floods on record, and a raised total fell between two of them.

**Fix.** One function, in `preview/total.rs`, judges a total from the two ends of each row's part, for the past and the present. It is sure only of an outcome that follows whichever targets detection picks. The detector's own picking cannot be shared, since it needs each host's rise within a second, which is not saved. A peak now has two ends.

**Test.** `regressions/api/preview_misjudges_totals.py` holds twenty seeded customers against the live outcome. 0.6.0 gave 13 false lines of 40, and there are now none. `preview/past.rs` has tests for crossed and raised totals.
