# One revocation was committed without end

**Found by** an independent, model-run test of plans, restores, keys and tokens.

**How it showed.** A collector was retired, and a second or restored folder added one under the same name. After any node reconnected, the idle controllers wrote over 200 MB in every 10 s. The fix that keeps revocations through a restore had brought this in.

**Cause.** A controller proposes a revocation until its state has it. An added node's drawn generation refuses the earlier keys, so there was nothing to apply, but it did not count as having revoked them.

**Fix.** A revocation counts as made whenever applying it would change nothing: the member's generation is above it, or the name is retired at or above it.

**Test.** `a_retired_key_is_not_revoked_over_and_over_once_its_name_is_given_out_again` in `crates/control/controller/tests/cluster/restoring.rs`. The script is `regressions/ops/readded_name_commits_for_ever.py`.
