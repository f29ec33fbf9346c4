# A stall that was over held a later flood's rule

**Found by** the project's own simulator, on seed 24000217.

**How it showed.** A router stalled for 3 s. A burst came through it 15 s later, and its rule went after 68 s.

**Cause.** Windows wait for the longest lag that a router has lately shown, and a stall's backlog shows one. The collector also gave that as the time for which the router may hold a flow. So each second stayed unknown for 4 s, and a lost datagram just after the burst was worth the whole flood for another 4 s, as if it had held a long record.

**Fix.** The time for which a router may hold a flow leaves out the delays seen in disturbances. It keeps the declared timeout, the lags seen in calm and in the last second or two, the lengths of all flows, and what a restarted collector inherits. A router that stalls again is awaited from its last datagram, as before. Windows wait as long as they did.

**Tests.** `an_earlier_stall_holds_no_rule` in `crates/testing/simulator/src/staged.rs`, which was expected to fail before. `a_router_that_is_past_a_stall_...` in `crates/collect/exporters/tests/routers/lag.rs` checks that a stalled router and one with long flows are still awaited.

**Not chosen.** The existing `Lags::unsent` is nearly the same measure, but it forgets the inherited lag, and a restart would have ended rules early behind a cache that announces no timeout.
