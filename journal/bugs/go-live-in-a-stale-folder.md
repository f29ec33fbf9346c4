# `go-live` skipped its guard in a stale folder

**Found by** an independent, model-run test of the API and the command line.

**How it showed.** With new limits in the folder and another's change in the cluster, `go-live` turned blocking on under the old limits.

**Cause.** A stale folder always differs from the plan in force, so the guard was skipped for it.

**Fix.** A stale folder is compared with the plan that it is based on. It goes live only if it is known to have no edits.

**Test.** `a_stale_folder_goes_live_only_if_it_has_no_edits` in `crates/front/floodwall/tests/folders/` fails on 0.4.0. `regressions/api/go_live_under_old_limits.py` is right now.
