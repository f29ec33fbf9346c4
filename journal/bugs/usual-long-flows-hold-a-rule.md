# A flow cache that carries none of a flood holds its rule for a timeout

This bug is open, and no fix has been tried.

**Found by** an independent, model-run test of flow caches.

**How it showed.** A UDP flood came only through a prompt router. Another router carried the host's steady QUIC in long flows, at a fifth of its limit. The rule ended after 82 s with a cache of 20 s, and after 121 s with one of 60 s, in 12 of 12 cases. With usual TCP it ended after 64 s. The rules for a customer's total ended as late beside any cache, even one with nothing for that customer.

Meanwhile such a rule shows no quiet seconds, and says that a healthy collector has not closed its second yet.

**Cause.** This comes from reading the code. A router's usual traffic is noted once, as the flood begins (`aggregator/src/readings/flood.rs`). The long flows of that second are still in the cache, so their router's usual traffic is taken for zero. Their records then make it a carrier. For a total, nobody knows the carriers, so its seconds are quiet only once every router has reported on them.

**What a fix must avoid.** A long record's usual part cannot simply be read from the time before the flood, since a flood that comes in long records is spread over that time too. Its cache would be cleared, and its rule would end early. [An earlier fix](usual-traffic-through-a-cache.md) met the same problem.

**Test.** `rules/usual_udp_in_a_cache_holds_a_rule` is expected to fail. It shows the host's rule only.
