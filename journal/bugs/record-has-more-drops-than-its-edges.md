# A record has more drops than its edges reported

This bug is open.

**Found by** [30 minutes of load and faults with a checked record](../final-check-0.7.0.md#the-second-check).

**How it shows.** Twenty answers gave a record more drops than the edges had reported for its rule. One of those floods had had [a filter that lapsed](filters-lapse-after-two-cuts.md). An earlier run had three such answers. Once, the lower end of an outbound alert's volume was 901,000 packets, for a flood of 2.5 s at 300,000 a second.

**Cause.** It has not been traced.

**Test.** Only the soak shows it, and CI does not run that.
