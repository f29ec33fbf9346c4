# A second folder revived a renewed token

**Found by** an independent, model-run test of plans and restores.

**How it showed.** After `token --renew`, an operator with older secrets replaced a machine. The new controller took the revoked admin token, and committed a block with it.

**Cause.** Only bundles and each node's own data folder knew which tokens had been renewed, and the new machine had neither.

**Fix.** A controller that starts with renewed tokens commits the old ones' digests, and every controller refuses those. A pull or a reload tells a folder that its own tokens are among them, and it then writes no bundles. The old tokens now end with the first controller's restart, so the command line tries the next controller after a 401.

**Test.** `a_second_folder_ships_no_revoked_token_and_a_controller_that_is_given_one_refuses_it` in `crates/front/floodwall/tests/folders/`. The script is `regressions/ops/second_folder_revives_renewed_token.py`.
