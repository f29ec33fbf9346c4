# A record has more drops than its edges reported

**Found by** [30 minutes of load and faults with a checked record](../final-check-0.7.0.md#the-second-check).

**How it shows.** Twenty answers gave a record more drops than the edges had reported for its rule. One of those floods had had [a filter that lapsed](filters-lapse-after-two-cuts.md). An earlier run had three such answers. Once, the lower end of an outbound alert's volume was 901,000 packets, for a flood of 2.5 s at 300,000 a second.

**Cause.** A dismissed filter has the id of the target's next rule, whose record took its drops. An outbound alert added up proofs whose spans overlapped.

**Fix.** A rule has no edge's total that was last reported before it began. A proof that overlaps the one before adds only what it has beyond that. The first soak's record was not read, so it may have had a further cause.

**Tests.** `a_rule_has_none_of_the_drops_of_a_dismissed_filter` and `an_outbound_alerts_volume_adds_up_only`.
