# A collector kept a rate that was replaced early in a cut, or while it was isolated

**Found by** an independent, model-run test of the fixes. 0.6.0 had it too.

**How it showed.** A host at half of its limit was blocked when a router's new rate was announced 1 s into a cut of its path, or while its collector was also cut off from every node.

**Cause.** The [comparison with other rosters](cut-off-collectors-old-rate.md) ran only when a roster changed, and only for a router that was silent just then. Rosters that were passed on during an isolation were never sent again.

**Fix.** The comparison runs twice a second, and a collector remembers each router's last silence. A replica passes all rosters on when a collector connects. The rates of a router that was silent while its collector reached no replica prove no flood until one has answered.

**Cost.** A replica sends the rosters twice at each connection. After such an isolation, a block rests only on the records that come once a replica has answered. The comparison's processor time was not measured.

**What remains.** A rate that is announced in a cut of under 5 s, or in a single lost datagram, is missed until the router repeats it. A collector that is still isolated when the router returns counts by the old rate, as one does that starts with no replica.

**Tests.** `a_rate_blocks_after_a_cut_only_if_it_was_not_replaced_meanwhile` in `crates/collect/collector/tests/streams/rates.rs`, of whose twelve cases five fail without the fix. In `regressions/exports/`, `rate_changed_early_in_a_cut` and `isolated_collector_keeps_an_old_rate`.
