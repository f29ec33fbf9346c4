# A restore put an expired blackhole back for a moment

**Found by** an independent, model-run test of restores.

**How it showed.** An order in the backup had run out before the restore. The edge listed it again for about 40 ms, in two of three runs.

**Cause.** The restored rules were sent before the leader had committed their expiry.

**Fix.** The change that begins a restored cluster also ends the orders that have run out.

**Cost.** Such an order gets no notice. If an edge still had it, its flood passes until it is proved.

**Tests.** `a_restore_brings_back_no_order_that_has_run_out_since_its_backup`.
