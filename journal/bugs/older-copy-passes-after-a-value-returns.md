# An older copy passed once a value had been put back

**Found by** an independent, model-run test of plans, restores, keys and tokens.

**How it showed.** `customer set` added a customer, raised another's limit and lowered it again. A copy of the file from before all three was reloaded, and the new customer was gone.

**Cause.** The check for [older copies](older-copy-borrows-a-base.md) stops at the latest pull whose value the file has, and the copy had that value by coincidence.

**Fix.** A pull that returns a cell to its value from before an earlier pull no longer ends the check. That first left out a value that the folder's own edit had changed. A pull now also reads the plans since the last one, and notes those edits for this purpose alone, so they can still be taken back by editing.

**Test.** `a_value_that_was_put_back_does_not_vouch_for_an_older_copy` in `crates/base/config/src/pulled.rs`, and `an_older_copy_is_known_after_the_folders_own_edit_is_put_back` beside it, which was expected to fail before. The script is `regressions/ops/older_copy_passes_after_a_change_is_put_back.py`.
