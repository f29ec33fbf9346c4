# An older copy passed once a value had been put back

**Found by** an independent, model-run test of plans, restores, keys and tokens.

**How it showed.** `customer set` added a customer, raised another's limit and lowered it again. A copy of the file from before all three was reloaded, and the new customer was gone.

**Cause.** The check for [older copies](older-copy-borrows-a-base.md) stops at the latest pull whose value the file has, and the copy had that value by coincidence.

**Fix.** A pull that returns a cell to its value from before an earlier pull no longer ends the check. That leaves one case open: the folder does not note its own edits, so a pull that puts one of those back still vouches for an older copy. `known_issue_an_older_copy` shows it.

**Test.** `a_value_that_was_put_back_does_not_vouch_for_an_older_copy` in `crates/config/src/pulled.rs`. The script is `regressions/ops/older_copy_passes_after_a_change_is_put_back.py`.
