# A copy on a slow path counted twice

An independent, model-run test of detection made the path to one of two collectors 3 s slower. After 38 s, traffic at 0.7 times
a limit was blocked.

**Cause.** A lasting delay cannot be told from an error of the router's clock, so that collector placed everything 3 s late.
Prints were looked for within 2 s, none was found, and the feeds were ruled different. Even as copies, a handover would have
counted those 3 s twice, since the guard was 200 ms.

**Fix.** Both copies carry the same header times, whatever their paths. Each collector reports how far its own times of sending are from
them, and the difference between two feeds is their lag. Prints are looked for both with and without it, and a miss counts only
if it is one both ways. The guard of a handover grows by the lag, in counting and in detection. A lag of over a minute is taken for
another router's clock.

Searching a longer history was the first idea. A replica that has just restarted has no history, and would have ruled the feeds
different for as long as the delay.

The first version believed the lag between any two feeds. An agent that restarted within a minute of booting was then a late copy of its former
self, and was left out for that long. Now the two must have sent at the same time.

**Cost.** Two different IPFIX routers behind one address, at two collectors, now add up only once they have been heard for as long
as their clocks differ.

**Tests.** `a_delayed_copy_counts_once_though_a_replica_restarts_or_the_other_copy_ends` in
`crates/collect/collector/tests/streams/copies.rs` failed before. `regressions/detect/delayed_copy_blocks.py` is now right.
