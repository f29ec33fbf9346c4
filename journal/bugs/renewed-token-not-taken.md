# The old admin token outlived its renewal

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** On a host that once had an enforcer, a restarted controller took the old token and refused the new one.

**Cause.** The enforcer's file of digests stayed on the host, and won over the tokens.

**Fix.** Each role reads only the file that its own bundle renews. Reading on showed that any stale bundle would bring an old token back too. So a renewal lists the digests that it revokes, and each node keeps that list with its data.

**Test.** `a_controller_takes_renewed_tokens_whatever_an_enforcer_has_left_on_its_host` in `crates/front/floodwall/tests/folders/` fails on 0.4.0. `regressions/ops/renewed_token_not_taken.py` is right now. `a_stale_copy_of_the_secrets_does_not_bring_a_revoked_token_back` fails there too.
