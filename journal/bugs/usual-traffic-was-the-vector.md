# A report named the usual traffic as a flood's vector

**Found by** an independent, model-run test of connectors and reports.

**How it showed.** An order dropped 1,000 packets of UDP a second, which the router did not export. The report's only vector was the host's 20 packets of TCP.

**Cause.** A counter for a whole protocol adds to none of its classes, and vectors were compared only with one another.

**Fix.** The classes outside such a counter are also compared with the part of the peak that no class accounts for. If the counter is for one protocol and none of its classes is known, the vector is that protocol. A known class, such as a proof's NTP, keeps its name. A record's own list is of lower bounds, and is unchanged. It costs nothing.

**Tests.** `usual_traffic_is_no_vector_of_a_flood` and `regressions/edges/report_names_usual_traffic_as_the_vector.py`.
