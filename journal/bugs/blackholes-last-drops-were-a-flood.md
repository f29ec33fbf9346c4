# Trusted traffic under an operator's blackhole was reported as an attack

**Found by** an independent, model-run test of the connectors.

**How it showed.** A host with 600 kpps from a trusted source and no flood was blackholed for 15 s, behind an edge with `exports_discarded`. The period's summary counted one attack.

**Cause.** Whether a counter might hold trusted packets went by the rule as it was when the report came. The last reports come after the blackhole has ended.

**Fix.** It goes by the versions that the edges held in that second and the two before it.

Where drops are not exported, a trusted source's packets and a flood's make the same counter and no export. The flood is owed its record, so they count. That cannot be mended, and `exports_discarded` avoids it.

**Cost.** None.

**Tests.** `trusted_packets_that_a_blackhole_drops_and_exports_are_no_flood_even_if_they_are_posted_after_its_end`. `what_a_blackhole_drops_and_does_not_export_counts_whoever_may_have_sent_it` holds the other case.
