# `suggest` took time in which it could not see a row for idle time

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One row's collector was down throughout the period, and another row was added in its last minute. Both had a steady 600 kpps. `suggest --lower` proposed 200k, and the reload blocked both.

**Cause.** Every slice in which any row had traffic counted for all rows, and a row with nothing in it was idle.

**Fix.** Such a slice counts for a row only if the row existed and one of its minutes is complete. A row with no slice, or with traffic and under three that have no flood, keeps its limits, and so does its customer's total. A warning names the rows that lack most slices.

**What was rejected.** At first a row learned from as few slices as it had. An independent, model-run test found that one burst or one short flood then raised a limit or a total. Leaving out every partial minute would let one silent router stop all learning. So a row that has some traffic in a partial slice still learns from it, and may have had more.

**Cost.** `suggest` also reads the status of the period's minutes.

**Tests.** `a_new_row_that_has_only_been_seen` and `a_row_is_not_taken_for_idle` in `crates/front/api`, which also checks that a row that was surely idle still gets the floor.
