# A collector is drained just as its cut from every node heals

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** Only one collector got a router's IPv6 records. It was cut off from every node while the aggregators restarted, and its drain was accepted as the cut healed. An IPv6 flood then passed. The same followed a cut from the replicas alone, if the collector was stopped first, as the refusal advises. Each happened in 3 of 3 runs.

**Cause.** The [earlier fix](drain-just-after-a-cut-heals.md) doubts only a collector that the controllers hear.

**Fix.** The [record of who hears each router](../who-hears-each-router.md).

**Test.** `ops/drain_just_after_a_whole_cut_heals`.
