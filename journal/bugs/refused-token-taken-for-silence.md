# A stale folder wrote bundles because its token was refused

**Found by** an independent, model-run test of plans, restores, keys and tokens.

**How it showed.** One operator connected nftables and renewed the tokens. Another, who had not pulled, renewed them too, and those bundles emptied nftables.

**Cause.** The [check of a folder](stale-folder-writes-bundles.md) took every error for a cluster that cannot answer.

**Fix.** A refused token fails the command. The cost is that a folder which has renewed its tokens needs the controllers restarted, or another admin token, before it can write bundles again.

**Test.** `a_second_folder_ships_no_revoked_token_and_a_controller_that_is_given_one_refuses_it` in `crates/front/floodwall/tests/folders/`. The script is `regressions/ops/stale_folder_ships_after_a_401.py`.
