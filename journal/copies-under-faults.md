# Copies of an export under faults

The checker's soak had no router that exported to two collectors. Its first runs with seven such routers, and a run of `fleet`, gave three wrong answers.

## Two complete windows for one second

A collector was cut off for five seconds, and so was one replica. Afterwards a complete window's total went from 67,807 records to 67,821, and `revised` changed with each answer, though no record was late.

Each replica chooses by itself whose copy of a router counts. Two collectors estimate the router's clock a few milliseconds apart, so they put some records on different sides of a second's edge.
Both windows are within the bound, but "complete is final" needs there to be one. A replica took any larger complete window for a revision of its own.

| option | result |
| --- | --- |
| Call a window partial if a stand-in's copy was counted. | Not built. Every window of a collector's outage would stay partial after it has resent everything, even where all replicas agree. |
| Have the replicas agree on each handover. | Not built. A replica that is cut off could not count at all. |
| Name each complete window's *edition*, and show only the edition that two replicas have. | Chosen. |

A window was already shown as complete only once two replicas had all of it. Now they must have the same edition, which is made from its total when it becomes complete, and is zero if no copy was left out.
Only one of three replicas' editions can have two holders, provided that none gives its own up early. So a replica takes another only when that one is known to be replicated, or when all three differ and its own is the least.
While one replica is away and the other two differ, the window stays partial.

In `replicas_that_have_counted_different_copies_show_one_complete_window_and_never_revise_it`, the old code showed 200 packets, 201, and 201 revised. It now shows the majority's on all three. No test has three editions.

## A reading at twice the truth

A collector and a replica came back within a second of each other, and a flood of 410,000 packets a second got a peak of 820,000 in its record.

A blocked flood travels as totals, which name no router. A replica drops a second copy's sums for the time in which it has asked for totals. But a collector sends totals once all replicas *in reach* have asked, and holds each for up to 1.5 s.
So a replica that has just come back gets one collector's totals, which it never asked for, beside the other's sums.

It now refuses a collector's totals for 1.5 s after it connects, unless it knows that the collector has no copies. Without that exception, a cut of 3 s made a subnet's rule end 28 s late in `inner_traffic_restarts_subnets_count`, and with copies it still can. Those seconds are lower bounds there, and its siblings have them whole.

The first guess was that the restarted replica had taken the two copies for different routers. Sixty-four plain restarts in four formats showed nothing. The fault showed, at 12% too much, only when both nodes were also out of reach for some seconds after their start,
as the soak's had been while they waited for their plan. That is `a_collector_and_a_replica_that_return_together_double_no_reading`.

## Two routers taken for copies

A NetFlow v9 router and an IPFIX router saw the same senders in the same order, under a second apart. Complete windows were a tenth too low.

Version 9 gives flow times as uptimes, and the time of day in whole seconds. So one header places a flow only within a second, and any time in that second counted as the same.
Headers on both sides of a second's edge narrow that to their distance, plus 25 ms each way. Only those times now agree.

A first version took all other times for proof of two routers. It was dropped, since a real router's two formats may be further apart than that, and its copies would then count twice and be blocked.
Times within a second of each other now count as times that cannot be compared: the two are copies unless their order repeats. One repeat ends a link that rests on order alone. Once times have agreed, it takes 32 with no agreeing match between them, since true copies of senders that take turns have some.

That passed its test, and `fleet` failed just as before. There each router's own order came again only after 19 s, and seldom in a series that it reported. But the two had the same series 2.7 s apart forty times in 23 s, and 0.1 s apart six times.
A series that two routers have at different times shows as well as a repeat does that the order is fixed, so it now counts as one, and order does not link that pair for a minute.
