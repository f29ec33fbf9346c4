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

## A paused collector

Ten host floods still lost their /24 after 1.55 s if their only collector was paused 0.3 s after they began. Time was passing for hosts of which nothing could be heard, in four ways.

| fault | now |
| --- | --- |
| After the wait, a collector's silence aged its records, as if their floods had stopped. | A record is only as old as its collector has read. |
| The wait of 2.3 s counted that silence. It also ran from the start of the proof's span, which the subnet's prompt traffic and the flood's slack put up to a second early. | It is 2.3 s in which the traffic in doubt has surely been heard. |
| A silent collector counted only for its part of the traffic before the flood. | It counts for its part of the flood, if that is more. |
| The deadline of a subnet at twice its limit had the same early start. | It runs from the first records of the floods in doubt. |

So a subnet whose only collector is silent waits for as long as that lasts, unless its flood stands without its hosts, or has been at twice the limit for 1.5 s.

**A wrong guess.** The first row alone mended the simulated pause, and left the script wrong. A trace showed that real collectors gave those records 0.75 s of slack. The test now has such a router.

**Cost.** Behind slack, a carpet whose hosts are themselves over their limit now waits as long as it does with none. In twelve such cases, seven came 0.1 to 0.84 s later, and none of those after 2.33 s. The slowest took 2.74 s, as before.

**What remains.** If another collector goes on showing a flood on the subnet, the wait still ends after 2.3 s. That is the deadline, and the hosts may not have been proved by then.

**Tests.** `width::host_floods_get_only_their_hosts_though_their_collector_pauses_just_after_they_begin` and `detect/paused_collector_blocks_a_subnet` failed before. Two more tests of `width` hold that carpets do not wait.
