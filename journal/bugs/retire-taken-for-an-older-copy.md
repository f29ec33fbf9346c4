# A retirement was refused as an older copy

**Found by** an independent, model-run test of plans, restores, keys and tokens.

**How it showed.** One operator added a collector. Another pulled, retired it and reloaded, and was refused however often they pulled. The fix for [older copies](older-copy-borrows-a-base.md) had brought this in.

**Cause.** The file lacked the node that the last pull had brought, just as a copy from before that pull does.

**Fix.** `retire` removes the node's changes from the folder's record of pulls.

**Test.** `retiring_a_node_that_a_pull_brought_makes_no_older_copy` in `crates/base/config/src/tests.rs`. The script is `regressions/ops/retire_refused_as_older_copy.py`.
