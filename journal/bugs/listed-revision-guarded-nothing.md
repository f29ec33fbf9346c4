# An automatic rule's listed revision guarded nothing

**Found by** an independent, model-run test of recent fixes.

**How it showed.** A block with the `revision` from `GET /rules` was taken after that rule had been withdrawn.

**Cause.** It was zero, which also stands for no rule.

**Fix.** Every answer gives the exact revision, as a review did.

**Test.** `regressions/api/listed_revision_undoes_a_withdrawal.py`.
