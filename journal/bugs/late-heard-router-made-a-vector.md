# What a held collector lost was taken for a quiet past

**Found by** the seeded simulator, in seed 2009100067.

**How it showed.** When a blocked flood turned to ICMP, one replica also matched a part of the host's own TCP.

**Cause.** The restarted collector's time of reading jumped by 6.4 s, of which it had no specimen. That time counted as known, so the usual traffic looked several times too small. A first guess, that a router had been heard late, was wrong, and its rule is gone. One of the two soaks' services that lost over 20% had its flood 7 s after a collector's pause, and may have had this cause. That was not rerun.

**Fix.** The usual traffic leaves out a gap in a collector's alarms from its last specimen on, and the second after it, which may bring a backlog.

**Cost.** For ten seconds after a replica starts, the usual traffic of a host that has none is unknown.

**Tests.** `what_a_held_collector_lost_is_not_taken_for_a_quiet_past_of_the_service`, in which 60 kpps were taken for 19.
