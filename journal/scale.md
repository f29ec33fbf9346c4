# Separate machines, and ten times the carrier

The question was whether what holds on one machine holds across sites, and what breaks first as the load grows.
All runs were on virtual machines with 4 or 8 cores, whose processors vary by up to two times and whose network
is a user-space tunnel. `floodwall sim` played the routers, and `floodwall bench --judge` compared their truth with
the cluster's answers; the black-box checker cannot attach to a running cluster. So saved minutes were not
checked here. [Measurements of 0.3.0](measured-0.3.0.md) has the tables.

## Live changes, on one machine

`tests/live_changes.rs` reloads, adds, retires, replaces and restarts under load. Adding a shard was expected to
fail, since rules' rows move. All five tests passed the first time. Reloading, adding shards and replacing a
machine left no window partial; moving a router to another collector left five, and restarting the collectors seven.
A sixth test came later: five controllers block and reload without either of two pairs. It too passed at once.

## Two changes made before the runs

**Plans.** Every node asks one controller for a new plan in the same second. A test's 10,000 regular rows took
470 kB a node as they were, and 18 kB with zstd. The 201,000 rows of the 10× load took 1.5 MB, and its 1,171
nodes served 9 s after they started. Spreading the requests over the controllers was then not needed. Enforcers
cannot do without the rows, because they check each filter against them.

**Deltas.** At a 25 ms tick, 600 collectors and 56 shards would send 4 M messages a second, which at the 30 µs
measured in `transport.md` is 120 cores. Above 16 shards the tick is now 100 ms. From 1× (50 ms) to 3× (100 ms)
the median time to block rose by 34 ms. A merging tier is compared in [topology.md](topology.md).

## The runs

| run | set-up | result |
| --- | --- | --- |
| 1 | Three sites, 4 shards, routers on 15 machines of their own, 70 s | **Failed.** 600 floods blocked, p99 732 ms, but no window was complete and one total was high. |
| 2 | Three sites, 8 shards, six failures, 270 s | **Void.** Most of the routers' truth was deleted before it was copied. It still showed a fault. |
| 3 | 3×, one site | **Failed.** Windows called complete were low. |
| 4 | 1×, one site | Passed. One of four generator machines was late on 0.6% of its ticks. |
| 5 | As 2, after the overload fix, with one collector's routers on another machine | Passed: 2,400 floods, 1.67 M counts. |
| 6 | The 10× routers, collectors and addresses at 48 M records/s, 24 shards, 54 machines | **No verdict.** Machines were up to 89% busy. The watcher had not finished its queries a minute after the load ended, and was stopped. |
| 7 | As 3, with a generator thread for every four collectors, on a later build | Passed. It does not show that run 3's fault is gone. |
| 8 | 10×, 56 shards, 84 machines, 60 s | **Failed, with no verdict on its answers.** Overloaded. |

**Run 1.** The network carried the 12 M records/s, but lost 0.2% of them, on 10 of the 15 links, and any loss
makes a window partial. One link added a lag of up to 375 ms, which was taken for a step of the routers' clocks.
A window that said so, and was partial, was 0.0003% high in bytes. The judge counts that as wrong, and it was not
traced further. Apart from that, aggregators averaged 0.93 of a core and reached 1.5 GiB, and one shard was often
down to one reachable replica. The guess had been that four shards were enough; later runs have twice as many.

**Run 2.** A minute after the site came back, some replicas, even ones that were never cut off, still used a
whole core and 1.3 to 1.7 GiB, having copied 145 windows and discarded 120,000 to 150,000 duplicate deltas each.
A replica that was behind now drops stale deltas and copies nothing. In run 5 the same replicas copied 70 windows, saw
under 600 duplicates and ended at 0.7 GiB or less. Their main threads were still at 100% when sampled, and windows took
30 s to be complete again, so recovery is slow.

**Run 3.** Nine of 24 generators were saturated, so their routers sent IPFIX in bursts up to 340 ms apart. With
whole-second headers that hides a router's clock, yet all 72 windows were complete, and an audited one was 0.25%
under the truth. The generator provoked it, but the window should have been partial. In simulation such windows now
[are](router-clocks.md#bursts-from-the-start). No run has repeated that load since.

**Run 8.** No more machines could be had, so 500 cores also carried the routers and the tunnels, and 70 of 124
generators fell behind. Aggregators that were sampled used 0.7 to 0.85 of a core, and one tunnel 0.77. Then 150
of the 167 that answered dropped stale deltas: 139 M in all, against 178 M taken. The busiest merged 4.6 times the
median's records, since popular prefixes are not spread by their load. In 215 s of life, of which 60 had load,
the median aggregator used 160 s of CPU, so resending outlived the load that caused it. The two windows that were
asked for by hand were partial, rightly, and took 1.8 to 3.5 s. The watcher saves only at its end, and was still
asking three minutes later, so there are no times to block and no checked counts. The goals at ten times (every
answer right, p99 of 750 ms, 1.3 times the CPU a record) are **not met**.

## The runs after the overload fixes

By now the watcher had a deadline, resends were [paced by the replica](overload.md#overload-that-outlived-the-load),
and merging cost half as much. All runs are of 567bb53. A cluster of 52 machines could not be had. Later 37 could, with
242 cores, and 30 more could not. **So the full ten times was not run,** and its goals are still not met.

| run | set-up | result |
| --- | --- | --- |
| 9, 10 | 1× and 3× | **Failed:** 2 and 5 filters' `installed_at` disagreed with polling, by 11 to 13 ms in the examples kept. |
| 11 | The 10× routers, collectors and addresses at 60 M records/s, 24 shards | **Failed.** Machines saturated; no window complete. |
| 12, 13, 14 | Routers on their own machines, three sites, at 12, 6 and 3 M records/s | The first **failed**, having no complete window. The others passed. |
| 15 | 5× | Passed. |
| 16 | As 11, at 24 M records/s and 17 shards | Passed, though generators were up to 385 ms late. |
| 17, 18 | 3× and 1× | Passed. |

**Runs 9 and 10.** The judge allows 10 ms between its clock and the cluster's time, and needs the machines' clocks to
agree. They turned out to be up to 91 ms apart. They were set from one machine before run 11, and again before run 15.
The judge was not changed. Runs 17 and 18 repeat these two.

**Run 11.** Of the 15 aggregator machines, nine were over 90% busy, and every generator fell behind, by up to 2 s. Unlike
run 8 it had a verdict: all 500 floods were blocked, the slowest in 1.9 s, and nothing else was. But 13 requests went
unanswered, and a partial and an open window were 0.02% and 0.0015% above the truth. That was not traced; run 1 and a
stalled generator on one machine (1%) showed the like. The load never let up, so the run says nothing about recovery.

**Run 15.** Two windows at the turn of a minute were partial, because one shard said that only one replica was
reachable. Nothing had failed, and the busiest replica averaged 0.95 of a core. Saving the minute is the suspect; it was
not traced.

**What did not break.** The controllers' fan-out was expected to go second. With over 1,000 connections each, the three
used 1.6 cores together in run 16. Every node holds the whole plan, but a collector stayed under 140 MiB and an
enforcer under 60. The busiest shard used at most 1.3 times the mean CPU, so rows are still placed by hash and not by load.

**Queries.** A controller decoded the shards' summaries one after another, and copied and sorted all cells again for
each shard. On one core, with 280,000 cells in 12 shards, decoding took 83 ms and adding 131 ms. Adding now moves the
cells and sorts once, in 53 ms, and the shards are decoded side by side.

## Ten times

This time 90 machines of 8 cores could be had, a few at a time. Runs 19 to 24 are of 1838fcc. Clocks were set from one
machine before each.

| run | set-up | p50 and p99 (ms) | complete windows | cores: aggregators, collectors, all | result |
| --- | --- | --- | --- | --- | --- |
| 19 | 1×, 4 shards, 70 s | 543, 565 | 62 of 62 | 5.8, 4.6, 13.7 | Passed. |
| 20 | 10×, 40 shards, 66 machines, 70 s | 619, 763 | 55 of 62 | 109.6, 71.4, 186.6 | Right, but **too slow, and not the whole load:** one machine's routers missed the start, which left 116 M records/s. |
| 21 | 10×, 56 shards, 88 machines, 150 s | 600, 639 | 142 of 142 | 119.2, 74.2, 198.7 | Passed, at 1.45 times the CPU a record. |
| 22 | As 21, with a 200 ms tick, 60 s | 768, 814 | 52 of 52 | 96.4, 66.1, 167.7 | Right, at 1.23 times the CPU, but **too slow.** |
| 23 | 1×, routers and collectors on 120 machines of their own, three sites, 90 s | 579, 610 | 82 of 82 | 5.0, 4.9, 13.2 | Passed. |
| 24 | As 23, with live changes, 225 s | 583, 1,682 | 210 of 217 | | **Failed:** one partial window was 0.29% too high. |

In run 20 the aggregators averaged 0.91 of a core, which is their one thread. In run 21 the generators were late on one
tick in 4,700, by up to 259 ms, and skipped 6,462 of 18 billion records.

**The guess was wrong about what costs.** Messages were expected to: there were 1.3 M a second. But the kernel had only
an eighth of an aggregator's time. By `perf` on one machine in run 21, the rest went mostly to what grows with the
cluster, and not with a shard's own load:

| share of an aggregator | where | why |
| --- | --- | --- |
| about 23% | finding each entry's row | At 1× a delta's addresses lie close together in the table, and each search starts from the last. At 10× a few hundred lie among 200,000 rows, and each is a whole binary search. |
| about 21% | adding the entry | The same work as at 1×, though a record makes 0.69 entries and not 0.57. |
| about 9% | the arbiter of dual export | It noted every delta with each of its routers, and looked through all 4,000 for shared ones every 20 ms. |
| 3 to 6% | how far the collectors have seen | It asked all 600 after each batch of deltas. |

**A 200 ms tick** was meant to cost 50 ms of the time to block, and cost 170. That was a bug. On one machine, ticks of 50, 100 and
200 ms added 27, 53 and 99 ms to detection with 48 idle collectors, as they should, but 113 and 229 ms for the last two
with 200,000 records a second on each collector. A collector reads for 5 ms at a time, and ticked after the first such
turn, so whatever it had not reached waited for a whole further tick. The tick now waits for the queue to empty, for up to half a period.
Those two figures became 63 and 111 ms.

**Export.** Runs 12 to 14 lost datagrams at 19,000 a second on a link, and not at 10,000. Run 23 has five times the
links, and lost none of the carrier's 12 M records/s.

**Run 24** went through the operator's commands with the bundles copied between machines. The wrong window came a second
after a collector restarted, which was a known gap. The three enforcers that were restarted came back without the
filters of their last two seconds, and installed them again; that makes the p99. Each new plan slowed blocks for about
two seconds, to 1.6 s at worst, while detection kept its pace. The enforcers ran 133 to a machine, beside the controllers.

## After the fixes

Runs 25 to 29 are of a7bac21. It has the tick that waits, a quicker search for rows and a cheaper merge, and three changes to
what grew with the cluster. The arbiter notes a collector's steady deltas once and not for each router. A replica looks
at all collectors' progress every 24 ms at this size. A collector looks for an acknowledged delta in one shard's
streams and not in all, which had been about 5% of its time. They were measured together, and not one by one.

| run | set-up | p50 and p99 (ms) | complete windows | cores: aggregators, collectors, all | result |
| --- | --- | --- | --- | --- | --- |
| 25 | As 19 | 543, 568 | 62 of 62 | 4.1, 5.0, 12.3 | Passed. |
| 26 | 10×, 44 shards, 79 machines, 180 s | 577, 607 | 172 of 172 | 69.3, 61.0, 134.5 | Passed, at 1.09 times the CPU a record. |
| 27 | As 26, with 50 dashboards, 45 s | 579, 622 | 37 of 37 | 76.4, 61.7, 147.0 | Passed. |
| 28 | The changes of 24, with routers on their collectors' machines and enforcers on 12 of their own | 575, 1,036 | 210 of 217 | | Passed. |
| 29 | As 28 with no change, but four machines cut off in turn, 72 s | 611, 663 | 64 of 64 | 4.6, 4.3, 13.2 | Passed. |

Each is one run, on machines that differ. The collectors of run 25 took more than those of run 19, on a machine that lost
0.7 of a core to its host, so the ratio is good to about a tenth.

With the enforcers spread out, a new plan slowed no block past 774 ms. So the delay in run 24 was probably that of 133
processes decoding the plan at once. The window after the collector's restart was no longer too high.

**What is left.** In run 26 the replicas dropped 47,000 deltas, all in the first 12 s. A new router's traffic is sent apart
from the others' until it is known to have one collector, which is the suspect; it was not traced. The queries are the next
limit: each controller adds up all shards' summaries, and dashboards' data reached 4.6 s of age. The judge needs some
six minutes and 8 cores for a run of this size, nearly all of it in one hash table.

**A day of minutes.** After run 28 each replica was stopped, given 1,440 copies of one of its minutes (0.9 MB and 6,400
rows), and started with a cold cache. The first series took 790 ms, five other customers' took 280 to 480 ms, and the
first customer's again 120 and 150 ms. Every row's peaks took 660 ms.
