# A drain trusted a collector that could not read the router

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A NetFlow v9 router began to export to a second collector, and its next template was not due yet. The first collector was drained and stopped, and a flood was not blocked.

**Cause.** A collector was taken to hear a router as soon as it got its datagrams.

**Fix.** It must also be applying a sampling rate to that router's records.

**Test.** `regressions/ops/drain_trusts_a_collector_that_cannot_read.py`.
