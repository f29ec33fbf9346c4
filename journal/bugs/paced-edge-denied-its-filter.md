# A paced edge denied a filter that it had

**Found by** a model-run tester.

**How it showed.** While 2,500 routes' ends waited, a new flood's route reached the router in 0.2 s. Its rule was `pending` for 8.5 s, and PagerDuty got a critical "Not blocked".

**Cause.** The edge reported only the version before its oldest waiting change, and controllers judged every rule by that.

**Fix.** It also [lists the filters that wait](../turns-at-a-paced-edge.md), as of the newest version that it knows.

**Test.** `a_filter_counts_from_when_it_no_longer_waits` and `edges/paced_edge_denies_its_filter`.
