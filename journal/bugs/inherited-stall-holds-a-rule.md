# A stall from before a collector's restart held a later rule

**Found by** the project's own simulator, in seed 33023278.

**How it showed.** Routers stalled for 4 s, and the collectors restarted 18 s later. A burst came 26 s after that, and its rule went 68.6 s after it.

**Cause.** It is what the fix for [an earlier stall](earlier-stall-held-a-rule.md) left. A restarted collector inherits one lag for each router, and cannot tell whether a stall or long flows showed it. So it takes the router to hold flows for that long, and a datagram that was lost 4 s after the burst was worth the whole flood.

**Fix.** A collector now hands on its router's lag less what stalls have added. Leaving the lag out altogether would end rules early behind a flow cache that announces no timeout.

**Test.** `a_stall_before_a_collectors_restart_is_not_taken_for_long_flows` in `crates/collect/exporters/tests/routers/lag.rs`. Before the fix it showed a prompt router awaited with a lag of 5 s. That this is what held the seed's rule comes from its log and from reading the code, since the seed passes when its faults are written out.
