# The lesser of two copies completed a window

**Found by** new seeds of dual export.

**How it showed.** One window was complete with 25% to 90% of its packets, just after the counted copy began to leave records out (seeds 100634, 100940 and 101226).

**Cause.** A replica that had just restarted took a missing record for one that it had not been sent, and its siblings adopted its window. A parcel also had 32 prints however long it stood for, so a tenth of a second's turn could hide among them.

**Fix.** If some of a parcel's records are found, the rest are missing, unless the counted copy's prints were folded or are forgotten. A parcel has 32 prints for each tenth of a second.

**Cost.** An export that is sent once a second has up to 320 prints a second, as a prompt one has.

**Tests.** `a_replica_that_has_just_restarted` and `a_slow_copy_that_begins_to_lack` in `crates/collect/collector/tests/streams/seeded.rs`.
