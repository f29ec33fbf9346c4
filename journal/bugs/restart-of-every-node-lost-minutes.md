# An orderly restart of every node lost up to two minutes

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The certificate authority was replaced half a second after a minute of 3,000 records had ended. That minute answered 404.

**Cause.** Replicas hold windows in memory, and a collector spooled only the deltas that they lacked.

**Fix.** A collector that stops spools all that it keeps, up to 128 MiB. Having the replicas save as they stop would have depended on the order in which nodes stop. At first the minute was then saved empty, because a restored first plan had forgotten the number under which it was counted. It now keeps that. What a collector has yet to put in a delta, about a second, is still lost.

**Test.** `a_collector_that_stops` in `crates/collect/collector`. The script is `regressions/ops/restart_loses_the_minute_before.py`.
