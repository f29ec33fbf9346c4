# A UDP flood from port 0 counts twice at an nftables edge

**Found by** an independent, model-run test of the connectors.

**How it showed.** A host got 800 packets a second of UDP from port 0, and 100 of usual traffic, which were exported ahead of an nftables edge. Its record gave an exact peak of 1,700, and listed both `udp` and `fragment`, though no packet was a fragment. That happened in every run, with IPv4 and IPv6, behind sFlow and softflowd. The live load was doubled too, so traffic at 0.67 times the limit held its rule.

**Cause.** `Selector::classes` gives `udp src-port 0` only the class of fragments, so the edge's counter is of that class. The collector counts the same packets as UDP, and the account adds the two.

**Fix.** The collector files UDP from port 0 under `fragment`, as the edge does.

**Tests.** `edges/flood_from_port_zero_counts_twice`.
