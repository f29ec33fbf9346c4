# With a named token, a stale folder shipped revoked tokens

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One operator renewed the folder's tokens. Another, with a named token and a second folder, added an enforcer. It took the revoked token and refused the one in force.

**Cause.** `add`, `retire` and `replace` learnt that the folder's tokens were revoked only by having them refused, which a named token hid.

**Fix.** They compare the folder's tokens with the revoked ones that the cluster lists, and fail before they change anything. A renewal still works in such a folder.

**Test.** `a_second_folder_ships_no_revoked_token_and_a_controller_that_is_given_one_refuses_it` in `crates/front/floodwall/tests/folders/`. The script is `regressions/ops/named_token_ships_revoked_tokens.py`.
