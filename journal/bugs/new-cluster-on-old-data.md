# A new cluster took a breached cluster's tokens

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After `init` and new bundles on the same machines, the old cluster's admin token blocked a /16.

**Cause.** Nothing tied a data folder to its certificate authority.

**Fix.** A controller notes its authority in its data folder, and does not start on another's.

**Test.** `a_new_cluster_does_not_start_on_the_data_of_another` in `crates/front/floodwall/tests/folders/` fails on 0.4.0. `regressions/ops/new_cluster_keeps_breached_tokens.py` is right now.

**What failed, or is left.** A folder that only earlier versions have used has no such note. The manual says to empty it.
