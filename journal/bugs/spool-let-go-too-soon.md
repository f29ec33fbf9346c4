# A restarted collector let its spool go too soon

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A collector restarted four seconds before the replicas, and a minute was saved with 1,990 of 6,000 records. After an outage of 330 s, the minute before it was gone.

**Cause.** An earlier incarnation's deltas were dropped once they were acknowledged, or after five minutes.

**Fix.** They are kept like any others until their minute is saved, and go again to each replica that connects.

**What cannot be mended.** A collector that starts long after the replicas looks like a dead one until then, and beside a dead one the minute is due within 15 s. It is saved as partial, and later marked superseded.

**Test.** `an_earlier_incarnations_deltas_go_to_each_new_replica` in the collector, and `regressions/history/collector_restarts_first_and_loses_its_counts.py`.
