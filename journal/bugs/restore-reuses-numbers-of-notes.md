# A restore uses the numbers of changes to notes again

**Found by** an independent, model-run test of the fixes to records, answers and restores.

**How it showed.** Two reloads changed only a note, and a client downloaded plan 3. After a restore to plan 1, two new customers became plans 2 and 3. The old download was then taken, and erased them.

**Cause.** Only the other nodes can tell a restored leader [which numbers were used](restore-reused-plan-numbers-after-restarts.md), and they are not sent a plan that changes nothing for them.

**Still open.** No fix was tried, for lack of time. It takes either a number in each offer, which nodes keep on disk, or a `based_on` that names the files' contents too. The manual says to discard such downloads.

**Test.** `regressions/ops/restore_reuses_numbers_of_notes.py` is expected to be wrong.
