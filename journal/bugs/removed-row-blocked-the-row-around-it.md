# Removing a nested row blocked the row around it

**Found by** an independent, model-run test of the core.

**How it showed.** A customer's /22 lay inside another's /20, and had twice the /20's limit of usual traffic. That traffic stopped, and the row was removed 1.5 s later. The whole /20 was blocked at once. Version 0.4.0 did the same.

**Cause.** The inner row's recent samples went to the row that now had its addresses, and were judged again. Traffic from before a change was held back only if the target's own limit had fallen.

**Fix.** What went to a dissolved row's addresses before the change is left out of every wider target, however late it comes, and is folded apart.

**Test.** `a_removed_rows_past_is_no_evidence_against_the_row_around_it`, which failed before, and `regressions/detect/removed_row_blocks_the_row_around_it.py`.

**What failed on the way.** The first fix dropped all of the wider target's evidence from before the change. An independent, model-run test of it showed that a flood on the outer row's own addresses was then missed, if it straddled the change or was exported late. `a_removed_row_hides_no_flood_on_the_other_addresses_of_the_row_around_it` and `regressions/detect/removed_row_hides_the_outer_rows_flood.py` show that. It also forgot the dissolved row if a second reload changed the outer row's prefix: `regressions/detect/two_reloads_block_for_a_removed_rows_traffic.py`.
