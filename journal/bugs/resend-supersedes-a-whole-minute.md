# A stopped collector's resend superseded a whole minute

**Found by** an independent, model-run test of the counts.

**How it showed.** A collector was stopped in good order, and started 175 s later. A saved minute that had all of its 401 records turned `superseded`.

**Cause.** A replica forgot which deltas it had merged as soon as their windows were gone. The collector resent them from its disk, and they passed for late data.

**Fix.** A replica remembers a collector's last sixteen dead streams. At first it did so only until that collector had been back for 10 s, and a [restore](restored-collector-superseded-a-minute.md) then marked the minute.

**Cost.** Those streams' sequence numbers stay in memory.

**After a restart.** A replica that had itself restarted still could not tell a resend from late data. A saved minute therefore ends with the sequence numbers that were merged from each collector that it misses, which is just what a replica that ran on remembers. Saving only how far each had read was the other option, but a time cannot show a hole before it. A minute that misses no collector grows by one byte.

**Tests.** `a_restarted_replica_knows_a_resend_from_late_data`, and `what_a_collector_resends_after_a_long_stop_supersedes_a_minute_only_if_some_of_it_is_new`.
