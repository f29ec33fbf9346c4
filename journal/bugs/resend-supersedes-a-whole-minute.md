# A stopped collector's resend superseded a whole minute

**Found by** an independent, model-run test of the counts.

**How it showed.** A collector was stopped in good order, and started 175 s later. A saved minute that had all of its 401 records turned `superseded`.

**Cause.** A replica forgot which deltas it had merged as soon as their windows were gone. The collector resent them from its disk, and they passed for late data.

**Fix.** A replica remembers a collector's last sixteen dead streams until that collector has been back for 10 s with nothing more to resend.

**Cost.** Those streams' sequence numbers stay in memory. A replica that has itself restarted meanwhile still cannot tell a resend from late data, and marks the minute.

**Test.** `what_a_collector_resends_after_a_long_stop_supersedes_a_minute_only_if_some_of_it_is_new`.
