# A cut-off controller answered what it could not know

**Found by** an independent, model-run check of a record of requests under faults, a later test of the core, and the manual's own list of limits.

**How it showed.** It called a new token invalid, let a revoked one read, denied an attack that was going on, and gave an address's former owner.

**Cause.** Each was answered from the controller's own state.

**Fix.** These wait until the controller has caught up with a leader, and are otherwise 503. Requests with named tokens share one question to the leader, and a stream ends when its token cannot be confirmed. The cost is that with no leader only the folder's tokens work.

**Test.** The two tests `a_controller_that_is_alone_…` in `crates/front/floodwall/tests/folders/` fail on 0.4.0. `cut_off_controller_denies_what_exists.py` and `cut_off_controller_looks_up_old_owner.py` are right now.

**What failed, or is left.** A restore still brings back a named token that was revoked since, and HTTPS clients still trust a replaced key. I tried no fix for either, and each has a `known_issue_` test in that file.
