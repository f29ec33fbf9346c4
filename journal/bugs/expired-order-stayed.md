# An expired order stayed for another match's flood

**Found by** an independent, model-run test of the fix for [the gap at an order's end](order-expired-in-mid-flood.md), which caused it. No release had it.

**How it showed.** `udp length 920` stopped a flood, and an operator dropped `udp dst-port 4500` for 8 s. Fifteen seconds after its end, none of that service passed. A timed block of the whole host left all six protocols dropped.

**Cause.** Any ending order that shared a class with a flood became automatic, whichever match stopped that flood. Every class that shared a counter with another was also taken for flooded.

**Fix.** Traffic is known by class and not by match, so an order is kept only for a flood in classes where no automatic match or lasting order stays. A shared counter stands for all its classes only as far as the export and the finer counters do not explain it.

**Cost.** A second flood in a class that another match touches looks like the first one growing. It passes at the order's end until it is proved, as in 0.6.0, where that took 0.2 to 0.7 s. Keeping the order on that doubt would drop a service for a whole attack.

**Still open.** An order that alone stops a flood is narrowed only to the flood's classes. Replicas choose no matches for what an order stops, and never give up a match that they did not choose. Ending such an order would bring the gap back. Having replicas choose matches under every timed order was judged on paper only: filters do not carry an order's end.

**Test.** `an_order_ends_on_time_beside_a_match_that_stops_the_flood` and the three after it in `lifecycle/expiry.rs`, and `regressions/matches/expired_order_outlives_its_end.py`. `expiring_order_leaves_a_gap.py` beside it checks with real packets that the gap has not returned.
