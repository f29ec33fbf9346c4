# A row that is carved out of a cover leaves a gap

**Found by** the timed scripts, in [the final check](../final-check-0.7.0.md#scripts).

**How it shows.** When a reload gave a part of a cover to another customer, four floods had no filter for 20 and 50 ms, in both runs on a busy machine. 0.6.0 had such a gap in one of five runs.

**Cause.** It has not been traced.

**Fix.** None was tried.

**Test.** `detect/row_carved_out_of_a_cover_lets_floods_through` shows it in some runs.
