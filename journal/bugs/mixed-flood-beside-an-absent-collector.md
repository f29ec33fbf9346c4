# A mixed flood stayed over its limit while a collector was away

**Found by** the seeded simulator.

**How it showed.** One vector imitated the service, and passed for all of the flood's 55 s.

**Cause.** What the matches left was under the limit in the export that arrived, and over it on the wire.

**Fix.** A rise in what passes is [taken to be as large at the silent collectors](../matches-that-leak.md#the-rules-in-use).

**Tests.** `a_flood_that_partly_imitates_its_service_is_stopped_while_a_collector_is_away`, and seeds 5000500740 and 5000520289.
