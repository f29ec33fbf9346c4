# A collector that a router could not reach blocked by its old sampling rate

**Found by** an independent model-run test of recent fixes.

**How it showed.** A router went from 1 in 4,000 to 1 in 1,000 while its path to one of two collectors was cut. When the path mended, a host at half of its limit was blocked.

**Cause.** A collector [compared its rates with the others'](returning-collectors-old-rate.md) only as it started.

**Fix.** Replicas pass each new roster on to the other collectors. One forgets a silent router's rates if a roster that was sent since it last heard that router has others. This costs a message from each replica to each collector when a roster changes.

**Test.** `a_rate_is_forgotten_only_if_another_collector_heard_it_replaced_during_a_silence` in `crates/collect/exporters/tests/routers/rates.rs`, and `regressions/exports/cut_off_collector_blocks_by_its_old_rate.py`.

**Since then** this also holds [after every node has restarted](old-rate-after-all-restart.md).
