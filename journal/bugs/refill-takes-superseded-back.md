# A refill takes a minute's `superseded` back

**Found by** an independent, model-run check of a soak's record.

**How it showed.** The mark was false for about a second in each of 18 restarts of a replica on an empty disk.

**Cause.** By reading: the replica serves a copied minute before it has copied the minute's mark.

**Still open.** It was found by the last check, with no time left to test a fix.

**Test.** `a_replica_that_refills_its_disk_never_has_a_minute_without_its_mark`, since [marks came to travel with their minutes](../minutes-marks.md#marks).
