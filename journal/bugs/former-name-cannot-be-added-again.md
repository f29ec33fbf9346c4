# A former node's name could not be given out again

**Found by** an independent, model-run test of plans, restores, keys and tokens.

**How it showed.** A node was added and its keys rotated after a backup. After the restore, the manual's "add it again" was refused, since the node "was retired". For a name that had been retired, it depended on chance.

**Cause.** `add` draws a generation that lies below every rotated one, and the cluster takes a former name only with a later key than its revoked ones.

**Fix.** `/plans` lists the former nodes, and `add` gives such a name a key dated now, as `replace` does. Taking the drawn one would have made the revoked keys valid again. If no leader answers `add`, the reload is still refused, and its message names `replace` as the way out.

**Test.** `a_folder_that_never_knew_a_former_node_can_give_its_name_out_again` in `crates/front/floodwall/tests/folders/`. The script is `regressions/ops/node_cannot_be_added_again_after_restore.py`.
