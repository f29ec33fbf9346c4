# A move back to a repaired machine was refused as an older copy

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One operator replaced a machine with a spare. Another pulled, and later moved its nodes back. The reload was refused unless it was forced.

**Cause.** As with [`retire`](retire-taken-for-an-older-copy.md), `replace` did not note that it takes a pulled change back on purpose.

**Fix.** It forgets the pulled changes to where those nodes are. A real older copy is still known by their keys' generation.

**Test.** `a_move_back_to_a_machine_that_a_pull_left_is_no_older_copy` in `crates/base/config/src/tests.rs`. The script is `regressions/ops/replace_back_refused_as_older_copy.py`.
