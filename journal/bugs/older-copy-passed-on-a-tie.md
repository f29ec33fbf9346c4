# An older copy passed when it had half of the latest change

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `customer set` raised two limits, and an operator typed one of them into an older copy. Its reload put the other back. A copy also undid a sync that had replaced one customer by another, and a router's new sampling rate.

**Cause.** A file was an [older copy](older-copy-borrows-a-base.md) only if it lacked more of a plan's changes than it had. A whole router was noted as one cell, so any edit of it was a tie.

**Fix.** A tie is refused, and each router is a row with cells of its own.

**Cost.** Taking back half of somebody else's change on purpose needs `--force`, as taking back all of it does. What an earlier release noted about routers is forgotten.

**What cannot be told.** A copy into which most of a change has been typed has the same bytes as an edit that takes the rest back, such as one that removes one of a sync's hundred new rows. It counts as an edit. Hooks are never pulled, so each is the folder's own edit, and an older copy can take it back.

**Tests.** `a_copy_is_known_though_half` and `an_edit_of_a_router` in `crates/base/config/src/pulled.rs`. Both failed first, and both also check that a plain edit passes.
