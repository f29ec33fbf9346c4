# A restored collector's resend superseded a whole minute

**Found by** an independent, model-run test of the [earlier fix](resend-supersedes-a-whole-minute.md).

**How it showed.** A collector was stopped and backed up, ran again, and was then restored. A saved minute that had all of its records turned `superseded`.

**Cause.** Replicas forgot which of its old deltas they had merged once it had been back for 10 s. The backup brought those deltas back.

**Fix.** They keep its last sixteen dead streams for as long as they run, and only stop sending it news of them.

**Cost.** Those streams' sequence numbers stay in memory. A backup from over sixteen starts ago can still mark a minute.

**Tests.** `what_a_restored_collector_resends` in `crates/shard/aggregator`, and `ops/restored_collector_supersedes_a_minute`.
