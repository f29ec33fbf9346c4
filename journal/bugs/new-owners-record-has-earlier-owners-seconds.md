# A new owner's record holds the earlier owner's seconds

**Found by** an independent, model-run check of a soak's record.

**How it showed.** A flood was detected just after its target changed hands, and the new owner's record began up to 2 s before that change.

**Cause.** By reading: a record's first seconds are not all cut at the moment from which its owner had the target.

**Still open.** It was found by the last check, with no time left to test a fix.

**Test.** `regressions/history/new_owners_record_has_earlier_owners_seconds.py` is expected to be wrong.
