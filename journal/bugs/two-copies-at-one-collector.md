# Two copies at one collector counted twice

An independent, model-run test of detection pointed a router's second destination at its first collector, as on a failover.
Traffic at 0.7 times a limit was blocked in a second.

**Cause.** A source was an address, format and domain, and copies were compared only between collectors. Both streams went
into the same sums.

**Fix.** Each such stream has a name of its own, and a replica compares *feeds*: a source at a collector. Two at one collector
add up until they share a record, since routers behind NAT look the same. Then their parcels decide, as between collectors.
The shared record is found from a few hashes in each alarm, because a delta would come after the block.

Dropping repeated records at the collector was considered. It needs a count for each print, and when one copy of a flood of
identical packets ends, it goes on dropping the other. It was not built.

**What remains.** From one *socket*, two counters that are near pass for one stream until they have run for some seconds. A datagram
that repeats another in all but its number is now dropped there. If the packing differs too, or the counters are within a few
datagrams of each other, both still count. The fix belongs where streams are told apart, and a test that is expected to fail shows it.

**Tests.** `copies_at_one_collector_count_once` and `copies_from_one_socket_...` in `crates/collect/collector/tests/streams/copies.rs`
failed before. `regressions/detect/both_copies_at_one_collector_block.py` is now right.
