# Revocations are lost with every controller's disk

**Found by** an independent, model-run test of plans, restores, keys and tokens.

**How it showed.** A collector was retired, all three controllers lost their disks, and an older cluster folder was restored. The retired collector was admitted again, though the other nodes had kept their folders.

**Cause.** By reading: the nodes' copies of revocations are sealed with the ledger's key, which was lost with the disks, so the new controllers drop them.

**Fix.** None was tried, for lack of time, and the bug is open. Taking unsealed copies would let any node revoke any key, so a fix needs a sealing key that comes from the cluster's folder. The manual says to revoke them again.

**Test.** `regressions/ops/revocations_lost_with_no_controller_backup.py`, which is expected to fail.
