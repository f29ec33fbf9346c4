# A new certificate authority ended every drain in silence

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After `floodwall restore` with no backup, a stopped enforcer's drain was gone, and nothing said so.

**Cause.** Every new lineage cleared the drains, since a backup's may have been ended since.

**Fix.** Only a restore that names a backup clears them. The command says so, and the audit log lists each.

**Test.** `a_drain_outlasts_a_new_authority` in `crates/control/controller`.
