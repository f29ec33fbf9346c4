# A controller on an old disk invents a change of hands

**Found by** an independent, model-run check of a soak's record.

**How it showed.** One owner got two overlapping records of one attack. That took a change of owner over five minutes earlier, a reload, another change of owner, and a controller on an old copy of its disk.

**Cause.** By reading: the controller resumes the first owner's record, and dates the next owner from the oldest plan that is still kept.

**Still open.** It was found by the last check, with no time left to test a fix.

**Test.** `regressions/history/old_disk_invents_a_change_of_hands.py` is expected to be wrong.
