# A node that 0.4.0 had retired could come back

**Found by** the project's own review.

**How it showed.** After an upgrade, older files brought a retired node back with its old key.

**Cause.** Version 0.4.0 kept no list of retired nodes.

**Fix.** It did keep earlier plans' files. A controller reads those when it starts, and revokes the keys of the nodes that the plan in force lacks. Version 0.3.0 kept neither, so nothing can be done for the nodes that it retired, and docs/security.md says so.

**Test.** `a_node_that_only_earlier_files_have_is_revoked` in `crates/front/floodwall/src/retired.rs`. The script is `regressions/ops/upgrade_forgets_retired_node.py`, which needs version 0.4.0.
