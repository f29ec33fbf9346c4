# Revocations were lost with every controller's disk

**Found by** an independent, model-run test of plans, restores, keys and tokens.

**How it showed.** A collector was retired, all three controllers lost their disks, and an older cluster folder was restored. The retired collector was admitted again, though the other nodes had kept their folders.

**Cause.** The nodes' copies of revocations are sealed with the ledger's key, which was lost with the disks, so the new controllers drop them.

**Fix.** Controllers seal a second copy with a secret that follows from the authority's key, so every backup of the folder has it. Only controllers' bundles get that secret. The copy under the ledger's key stays, since a bundle that 0.4.0 wrote lacks the new file.

**Rejected.** Unsealed copies would let any node revoke any key. The folder's tokens and the controllers' own keys are no use, since either may have been renewed after the backup.

**Test.** `a_retired_key_stays_revoked_when_every_controller_has_lost_its_disk` in `crates/control/controller/tests/cluster/restoring.rs`. The script is `regressions/ops/revocations_lost_with_no_controller_backup.py`.

**What is still open** is shown by `known_issue_a_retired_key_...`.
