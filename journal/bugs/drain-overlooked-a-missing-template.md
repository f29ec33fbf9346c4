# A drain overlooked a missing template

**Found by** an independent, model-run test of recent fixes.

**How it showed.** The remaining collector had one of a router's two templates. The drain was accepted, and a flood was not blocked.

**Cause.** Any known sampling rate was taken to show that a collector could read a router.

**Fix.** A collector that warns of a missing template or rate does not stand in for another.

**Test.** `regressions/ops/drain_trusts_a_collector_that_reads_one_template.py`.
