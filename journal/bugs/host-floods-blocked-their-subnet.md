# Floods on single addresses blocked their /24

Found by an independent, model-run test of detection. It took a flow cache with timeouts of one second, a flood's router 390 ms later than the others, or one of two collectors paused for 1.5 s.

**Cause.** Hosts looked too slow to get a rule. Their rate was taken over the time seen of the /24's prompt traffic. A collector that had sent no sums had no weight at all,
and was waited for only 500 ms.

**Fix.** A host's rate goes by its own arrivals. On top of that, late routers and silent collectors are taken to hold as much of each flood as they did of the wide target before
the flood. A replica knows a collector's part from its signs (`carriers.rs`), since the target may not have been watched then. If only that allowance keeps the hosts on course,
the wide target waits until 2.3 s after the flood began to arrive. Then it is judged on what has been there for half a second.

**A wrong guess.** The first version let a silent collector's records age, so a flood that came wholly through a collector that paused 0.3 s after its onset seemed to have stopped, and got the /24.
Seed 123 of the reference showed it. While the wait lasts, each record's age now goes by its own collector's reading.

**Cost.** Forty hash-map updates for each second that a subnet or row is at its limit. Counting every sign had doubled a replica's time in the example `steady`. A carpet can wait up to 2.3 s when a collector that carried much of its target has just died.

**Tests.** `width::host_floods_that_arrive_later_than_their_subnets_ordinary_traffic_get_only_their_hosts` and `a_paused_collector_delays_host_floods_and_a_carpet_and_changes_the_width_of_neither`
failed before. `flow_cache_host_floods_block_subnet`, `late_host_flood_blocks_subnet` and `paused_collector_widens_block` are right on real processes.
