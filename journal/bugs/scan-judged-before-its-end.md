# A cache's scan was judged before all of it had come

**Found by** an independent, model-run test with real softflowd. Three seconds at twice a limit were never blocked if the scan that held them took 60 ms to arrive.

**Cause.** A scan begins with its oldest flows, so until its last datagram the latest flow seems seconds late. A tick of the collector that fell inside the scan saw that, and some flows a second out of order, and took them for a step back. It fenced off nearly the whole scan: 1,437 of 1,583 small records in a replay. A scan that came within one tick was judged at its end, and was right.

**Fix.** A tick leaves a timer's clock alone while its records wait and its datagrams still come under 100 ms apart, for 200 ms of each header second at most.

**Tests.** `a_scan_that_takes_several_ticks_to_arrive_is_evidence_though_some_flows_are_out_of_order` in `crates/collect/exporters/tests/routers/bursts.rs` had 961 doubted records before. `routers/paced_scan_hides_a_flood` replays the capture. One listed seed of a missed burst, 11010473, passes too.

**A scan that pauses.** The first fix allowed only 10 ms between datagrams. An independent, model-run test then hid the flood with a pause of 40 ms, in `routers/scan_with_a_pause_hides_a_flood`. 0.4.0 misses that flood too. The allowance is now the 100 ms by which a steady router may be late. `a_scan_is_evidence_though_it_pauses_for_as_long_as_a_steady_router_may` failed before. The mixes' counts are in [the entry on counters](counters-between-turns-blocked-a-steady-host.md).

**Cost.** A front that stands still behind a timer is suspected up to 90 ms later.

**What remains.** A scan that takes over 200 ms of one header second is still judged before its end.
