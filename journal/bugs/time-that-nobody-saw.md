# Time that nobody saw counted against host floods

An independent, model-run test of detection found three ways for floods on ten addresses to get their /24 blocked: flows of one second, a collector's restart, and one replica's pause.

**Cause.** A host is left out of its subnet's traffic while its rate would prove a flood, and that rate was taken over too long a time. A flow cache was taken to show new traffic between its exports. The time of a break in a collector's alarms
was taken as seen and empty. The pause was not traced, but the mend for breaks also turned its script right.

**Fix.** Time counts only where it can have been seen. A cache hides a flow's whole length, and a whole second if the flow is a good part of the flood so far. A host's flows show nothing after their end until their next records are due.
A break, and a second after it for templates, is left out, and a break starts the wait anew, once.

Apart from that, what the hosts on course leave is blocked at once only if it is half of the traffic in its own time, or at twice the limit. A smaller fringe is usually the hosts with the worst luck, and it waits.
That took the wide rules among 1,500 randomly sampled runs from six to two.

**Wrong guesses.** Setting a host aside whole once most of it is on course changed none of those runs, and delayed a carpet. Comparing the fringe with the whole second's load, and not with its own time, delayed a carpet of hosts at 1.1 times their limit by a second.

**Cost.** A carpet behind flows of one second can wait about a second for the next records. After a collector's restart a carpet can wait until 2.3 s after its return, unless it stays at twice its limit.

**Tests.** In `reference.rs`, `floods_on_single_addresses_get_no_wider_rule_behind_caches_of_one_second` and `..._when_a_collector_restarts_as_they_begin` failed on 30 and 10 of 150 seeds.
The first was then changed so that, of two routers, each shows its cache in its ordinary traffic, since nothing else can tell that one has yet to export. It now [also plays caches that nothing shows](half-cached-host-floods.md).
`one_second_flows_block_subnet`, `restarted_collector_widens_block` and `paused_replica_widens_block` are right on real processes.

**More seeds.** On 550 further seeds of each, six more runs were too wide. Two small changes followed: a flow that is on course takes along other routers' records of its time, and the deadline asks for a flood that has lasted 1.6 s.
Those mended three. Two are the [deadline](subnet-waited-past-its-deadline.md), at a worth of 20 with a hole in the flood. In the last, the flood's first records hold 24 ms and nothing shows a cache, which was [mended later](first-scan-taken-for-a-carpet.md).
