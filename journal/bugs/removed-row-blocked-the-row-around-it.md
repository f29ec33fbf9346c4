# Removing a nested row blocked the row around it

**Found by** an independent, model-run test of the core.

**How it showed.** A customer's /22 lay inside another's /20, and had twice the /20's limit of usual traffic. That traffic stopped, and the row was removed 1.5 s later. The whole /20 was blocked at once. Version 0.4.0 did the same.

**Cause.** The inner row's recent samples went to the row that now had its addresses, and were judged again. Traffic from before a change was held back only if the target's own limit had fallen.

**Fix.** A target that takes in a former row's addresses has no evidence from before that change. A flood on that very target which straddles the change counts from the change on.

**Test.** `a_removed_rows_past_is_no_evidence_against_the_row_around_it`, which failed before, and `regressions/detect/removed_row_blocks_the_row_around_it.py`.
