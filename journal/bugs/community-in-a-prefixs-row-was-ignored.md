# A `community` in a prefix's row was ignored with no word

**Found by** a model-run tester.

**How it showed.** An operator wrote `community` for `communities`. The row's routes lacked it, and `check` was silent.

**Cause.** The heading was exempt from the warning about unread columns, whichever rows used it.

**Fix.** Such a cell gets that warning, with its line and the right heading. It is not refused, since files that earlier releases accepted may keep notes under it, and a stored plan's file must still be read. It is not put on routes either, since that would tag them by a guess.

**Test.** `a_cell_that_does_nothing_is_named`, and `regressions/ops/community_in_a_prefixs_row_is_ignored.py`.
