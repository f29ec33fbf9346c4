# A stopped collector's resend superseded a whole minute

**Found by** an independent, model-run test of the counts.

**How it showed.** A collector was stopped in good order, and started 175 s later. A saved minute that had all of its 401 records turned `superseded`.

**Cause.** A replica forgot which deltas it had merged as soon as their windows were gone. The collector resent them from its disk, and they passed for late data.

**Fix.** A replica remembers a collector's last sixteen dead streams. At first it did so only until that collector had been back for 10 s, and a [restore](restored-collector-superseded-a-minute.md) then marked the minute.

**Cost.** Those streams' sequence numbers stay in memory. A replica that has itself restarted meanwhile still cannot tell a resend from late data, and marks the minute, as `known_issue_a_restarted_replica_knows_a_resend` shows. A saved minute does not say which deltas it holds, and adding that would change its format. Marking nothing would leave real late data unmarked. The minute's figures stay right, and it was partial already.

**Test.** `what_a_collector_resends_after_a_long_stop_supersedes_a_minute_only_if_some_of_it_is_new`.
