# An automatic rule's listed revision guarded nothing

**Found by** an independent, model-run test of recent fixes.

**How it showed.** A block with the `revision` from `GET /rules` was taken after that rule had been withdrawn.

**Cause.** It was zero, which also stands for no rule.

**Fix.** Every new rule is stored with a revision of its own. One that an upgrade carries over keeps its zero until it ends, and its review guards it meanwhile.

**What failed.** Working the revision out for each answer changed what an upgraded cluster says of the rules of 0.6.0, which `ops/upgrade_keeps_everything` forbids, so it was undone.

**Test.** `regressions/api/listed_revision_undoes_a_withdrawal.py`.
