# A renewal that failed once revoked nothing

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `token --renew` met a full disk, and succeeded when it was run again. After the controllers had restarted, the old token still worked and the folder's did not.

**Cause.** Both tokens were overwritten before the list of revoked ones was written. The second try could no longer name the tokens in force.

**Fix.** The list is written first, and the operator's token last. An independent, model-run test of the first version found that a failure between the two tokens left a folder with bundles unable to try again.

**Cost.** If a renewal fails after that, the folder's tokens count as revoked until it is run again. The commands say so.

**Test.** `a_renewal_that_fails_at_any_file_and_is_run_again_revokes_the_first_tokens`.
