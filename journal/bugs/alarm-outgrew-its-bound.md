# An alarm outgrew its bound, and the test looked away

**Found by** an independent, model-run review of the changed tests.

**How it showed.** The test of a blocked flood's totals allows 4,000 bytes of alarms in five seconds. After alarms gained a list of clues to copies, the test left that list out of its count.

**Cause.** The list takes a byte even when it is empty, which made 4,020.

**Fix.** The test counts whole alarms again. An alarm with no signs, as these are, spends one byte on them where it spent six. One with signs has a byte more.

**Test.** `lane::a_blocked_flood_goes_as_totals_...` failed with the whole count, and passes with its old bound. The collector adds the clues themselves later, so this test has none to count.
