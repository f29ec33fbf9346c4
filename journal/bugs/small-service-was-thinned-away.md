# A small service on a busy host was thinned away

**Found by** an independent model-run test of matches and totals.

**How it showed.** Under `udp_pps`, QUIC with 1.5% of its host's packets got a match of its own on 22 of 24 hosts, with a `collateral` of 0.

**Cause.** The past was thinned over all classes together. Each draw also began at the same point, so a rare kind kept the same few ports of every second.

**Fix.** Classes with under 4% of the packets share a quarter of the room, and a draw's start depends on its shapes. An equal share for every class was tried first, and a mimic at 0.75 times the limit then cost its service's ACKs in one of five seeds. The doubt about what passes now also goes by the weight of its own samples.

The changed draws showed another fault. A host's specimens from before its rule counted as a leak of its subnet's rule, which then took all UDP. They are now left out.

**Cost.** None was seen.

**Tests.** `a_small_service_beside_a_large_one_is_spared_under_a_limit_on_its_protocol` and `a_flood_on_one_host_is_no_leak_of_its_subnets_rule`.
