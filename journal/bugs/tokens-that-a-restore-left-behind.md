# A second folder brought back tokens that a restore had left behind

**Found by** an independent, model-run test of the operator's tools, which saw it once.

**How it showed.** The tokens were renewed after a backup, and again in the restore, as the manual says. A second folder still had the middle ones. With a named token it pulled and reloaded without a word, and its bundles made those valid and the newest invalid.

**Cause.** A renewal revokes only the tokens that its folder knows, and the restored folder never had the middle ones. The second folder asked only whether its own were revoked.

**Fix.** A controller tells an admin the digests of the folder's tokens that it takes. A folder that neither has those nor has renewed them does not reload or write bundles. Its own renewal revokes them.

**What stays.** The middle tokens are refused, but not revoked. Copying a bundle from before the restore to a machine makes them valid on it, until the next renewal that sees them in force. Revoking them unseen would need every node to keep which tokens were in force and in what order. That was not built, since a wrong order in a renewal that is under way would revoke the new tokens.

**Test.** `a_folder_whose_tokens_a_restore_has_left_behind_ships_none_and_its_renewal_ends_those_in_force` in `crates/front/floodwall/tests/folders/`. Beside it, `known_issue_tokens_made_since_the_backup` shows what stays.
