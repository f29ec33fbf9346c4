# A collector believed the sampling rates on an old disk

**Found by** an independent, model-run test of routers and their export.

**How it showed.** A router went from 1 in 4,000 to 1 in 1,000, and its collector was then started on an earlier copy of its folder.
Half a limit read as twice the limit, in complete windows, and was blocked.

**Cause.** Saved rates were believed for an hour, and a collector cannot tell its disk from an old copy.

**Fix.** The roster that replicas keep for each collector now has a digest of each stream's rates. After a start, saved rates apply
to nothing until a replica has vouched for them, and the records wait as for any unknown rate. Rates that a replica contradicts are
forgotten. If no replica answers in 2 s, or those that do know nothing, the disk is believed. A contradiction that comes later still
forgets the rates, and makes the open windows partial.

Never believing the disk would have left every restarted collector blind until its routers' next options, which can take half an hour.

**What remains.** If every replica has [lost its disk](old-rate-after-all-restart.md) too, nothing shows that the disk is old. That is the same input as a rate that was
changed while the collector was down, and lasts until the router announces it.

**Test.** `rates_that_were_replaced_since_a_disk_was_copied_are_never_applied` in `crates/collect/collector/tests/running/rates.rs` fails
without the fix. `regressions/routers/collectors_old_disk_blocks_innocent.py` shows it on real processes.
