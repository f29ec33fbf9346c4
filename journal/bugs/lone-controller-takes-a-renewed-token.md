# A rolled-back controller with no leader took a renewed token

**Found by** a model-run review of the journal and the manual.

**How it showed.** It showed attack records and saved minutes to a token that had been replaced.

**Cause.** Those need no leader, so nothing told it of the renewal.

**Fix.** Replicas and other controllers say which of the folder's tokens they know to be revoked. A controller that has heard from none of them answers only about health. [What no node can know](../checking-tokens.md#what-cannot-be-known) remains.

**Test.** `an_old_copy_of_a_controllers_machine_shows_a_renewed_token_nothing_with_no_leader` in `crates/front/floodwall/tests/folders/secrets.rs`.
