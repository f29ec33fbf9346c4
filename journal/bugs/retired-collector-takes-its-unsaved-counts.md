# A retired collector took its unsaved counts with it

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A collector was retired and stopped, and every node restarted in good order before that minute was saved. The windows that it had fed were then refused, and the minute was saved as partial, without its records. That happened in both of two runs.

**Cause.** Replicas keep unsaved counts only in memory, and get them again from the collectors after a restart. A retired collector never returns.

**Fix.** Once a plan retires a collector, each replica writes the settled windows that it fed to the `legacy` database, and deletes them when their minute is saved. They have the form in which a sibling gets a window, which names the deltas that are in it. So the replica takes them back at its start by the same code, and what the other collectors send again does not count twice. It works after a crash as well, and one surviving disk is enough for a complete window. Nothing is written while no collector is retired.

**Not chosen.** A retirement could wait until the collector's last minute is saved. That adds over a minute to the reload, and with dual export the collector is busy until its last second, so the minute of the retirement itself would still be lost. Writing every unsaved window to disk would cost each replica that work all day.

**Cost.** An independent check cut the other collector of a dual export off for the 15 s around the retirement, and then restarted all replicas. The minute had 11,949 of 12,000 records, or 11,659 if the retired copy was lossy, where it had all of them before this fix. It is partial either way. The likely cause is that a stored partial window takes no more parcels.

**What remains.** The collector's last second or two are lost if it is stopped before it has closed them, as with any collector that stops for good, and those windows are partial. A restore that begins a new lineage drops what was kept.

**Tests.** `retirements.rs` in the collector's tests has separate routers, dual export, a lost disk and an old disk. The script is `ops/retired_collector_takes_its_unsaved_counts`.
