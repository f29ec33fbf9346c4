# A stale folder's bundles cleared an edge and shipped revoked keys

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One operator connected an nftables edge, or rotated a machine's keys. Another, who had not pulled, renewed the tokens and copied the bundles. The enforcer restarted as a simulated edge and removed every filter, or was shut out.

**Cause.** `token --renew`, `add`, `retire` and `replace` wrote bundles without asking the cluster anything.

**Fix.** They first ask whether the folder is based on the plan in force, and refuse if it is not. A renewal also checks the folder's keys against the plan. With no answer they go on and say so, since a restore and a replacement must work then.

A bundle that is copied from a stale folder by hand has [its own fix](stale-bundle-clears-the-edge.md).

**Test.** `a_stale_folder_writes_no_bundles_while_the_cluster_can_tell` in `crates/front/floodwall/tests/folders/`. The scripts are `token_renewal_clears_the_edge.py` and `renewal_ships_revoked_keys.py` in `regressions/ops/`.
