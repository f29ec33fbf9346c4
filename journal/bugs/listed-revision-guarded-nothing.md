# An automatic rule's listed revision guarded nothing

**Found by** an independent, model-run test of recent fixes.

**How it showed.** A block with the `revision` from `GET /rules` was taken after that rule had been withdrawn.

**Cause.** It was zero, which also stands for no rule.

**Still open.** Listing the exact revision mended it. But that changed what an upgraded cluster says of the rules of 0.6.0, which `ops/upgrade_keeps_everything` forbids, so it was undone.

**Test.** `regressions/api/listed_revision_undoes_a_withdrawal.py`.
