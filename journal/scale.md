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

## Three times the carrier on the two lanes, while machines fail

The black-box checker now plays the routers and judges, so these runs have the untidy mix, saved minutes and failures. Three times is 37 M records a second from 1,200 routers, 180 collectors,
12 shards, 400 enforcers, 50 dashboards, 49,000 rows and traffic to 7.4 M addresses. One /11 has a third of the everyday records. About 1,000 floods at twice their limits run at once, and the budget is 30,000, so that
a storm gets a rule for each victim. The machines were virtual, in three sites with 80 ms round trips and 0.1% loss. Eighteen ran collectors, their routers and enforcers, nine ran four replicas each, and three a controller each.

| run | commit | set-up | result |
| --- | --- | --- | --- |
| 30 | 0dbfc08 | 3×, on 15 machines of collectors | **Void**, and stopped at 250 s. The checker's routers fell 44 s behind. |
| 31 | near 1c511e4 | 3× | **Stopped** at 50 s. Two machines lost a quarter or more of their time to their hosts, and their routers were 1.2 s late. They were exchanged. |
| 32 | the same | 1×, 4 shards, no fault, 80 s | No finding. p99 674 ms, 882 ns a record, busiest shard 1.06 times the mean. |
| 33 | the same | 3×, every failure | **Failed, with no verdict on its answers:** the observer's record was lost in copying. The storm jammed the controllers' links. 1,076 ns a record. |
| 34 | df6a6b3, before a rebase | 3×, every failure | **Failed**, as `Late`, with no wrong answer. See the table. |
| 35 | the same | 3×, a minute, for a profile of the controller | No verdict. |
| 36 | a77afa9 | as 32, on other machines | No finding. p99 678 ms, 873 ns a record, busiest shard 1.04. |
| 37 | a77afa9 | as 34, on the machines of 36, with 8 cores and not 4 for each controller | **Failed**, as `Late`, with no wrong answer. See the table. |

**Run 30.** Each of the routers' threads looked at every flood's stream in every tick, so their cost grew with threads times floods. They now visit only their own turns. The observer had the like: it went through each long flow of a minute.
With hundreds of routers late, replicas rose from 0.45 of a core to 1.2. An eighth of that went to valuing each gap for each rule, which is not mended. Some floods then took 11 s, and some mixed ones got a narrow first filter.

**Run 33.** Each controller sent 20,000 provisional filters, with their warrants, to 400 edges. Keepalives waited behind them, so hundreds of links were closed as silent, and each reconnection had every filter sent to every edge again.
That still went on 40 s later, with 1.1 GiB in each controller. On one machine the same storm passes, since loopback has no such limit. Two changes were made together, and run 34 lost no link in the storm:

- Provisional filters are rationed by the number of edges: with 400, 250 at once and 500 a second. The commit brings the rest, at a fraction of the bytes. Small clusters never reach the ration.
- Long lists of filters are compressed, to under 16 bytes a filter.

The guess had been that messages, as collectors × shards × replicas, would break first. At this size they do not, so no tier was tried.

### Against the goals

Each run had 3,402 floods and a storm of 20,000 more. All were blocked, nothing else was, and no count, rule or minute was wrong or lost. Times are the 99th percentile and the longest, in ms.

| measure | must | run 34 | run 37 |
| --- | --- | --- | --- |
| floods stopped, no fault | 900 | 686, 785 | 686, 785 |
| a site cut off for 15 s, floods that the other sites see at twice the limit | 1,200, 2,000 | 674, 702 | 675, 703 |
| the same, with the floods of which the cut hides a third | none | 1,411, 1,808 | 1,559, 1,782 |
| the leader's machine loses power | 1,200, 2,000 | 680, 792 | 683, 754 |
| a machine with four replicas is destroyed and replaced | the same | 680, 765 | 692, 803 |
| a tenth of the collectors restart | the same | 655, 655 | 674, 707 |
| a reload | the same | 839, 850 | 885, 912 |
| the storm, for the floods beside it | the same | **1,631**, 1,836 | **1,204**, 1,359 |
| CPU a record, against the carrier's | 1.25 | 1.09, against run 32 on other machines | **1.26** |
| the busiest shard's CPU against the mean | 1.3 | 1.10 | 1.08 |
| dashboards' oldest data, with no fault and through any (s) | 2.5 | 1.9, 2.1 | 1.8, 2.1 |
| a whole breakdown from the nearest controller, the slowest of about 40 | 250 | **765** | **301** |
| windows complete again; a restarted node serving (s) | 10 | 5.0; 5.0 | 5.0; 5.0 |
| rules that went late with no excuse | 0 | **122** | **122** |
| other missed deadlines | 0 | no listing of rules for up to 14 s in the storm | two requests for a minute were a 503, as it was saved during the cut |

**The site cut** had been thought slow, at 1,540 ms. Those were floods of which the cut hides a third, so that what is in sight is 1.4 times the limit and takes longer to prove. Floods that are seen whole lose nothing.

**The storm.** In run 34 all victims were detected within 1.03 s of the onset, and were at a near edge within 2.9 s. Floods that began in the same second competed with them for the ration, and then waited for their commit.
Rows with the fewest waiting floods now go first, and run 37 has that. What remains is probably the wait behind the commit's 260 kB on each edge's connection. It was not traced.

**CPU.** The two runs' commits differ little, and their figures are 964 and 1,098 ns. Run 33, on a third set of machines, had 1.22. Processors and their neighbours vary by that much, so the ratio is somewhere from 1.1 to 1.3. In run 37
collectors and replicas grew alike.

**Breakdowns.** All subnets are 7 MB of JSON, and the machines' tunnel carried that in 170 to 430 ms. Asked on the controller's own machine in run 37, twelve took 92 to 269 ms, and all customers 42 to 214 ms. With four cores the API has one thread, and
with eight it has two, which is the likely gain from run 34 to 37. Compressing the answers was estimated to cost about what it saves there, and was not built.

**Late rules.** All 122 had the lowest limit, 200,000 packets a second, and their counts restarted with the 18 collectors. Such a flood brings each of 180 collectors one or two samples a second, so a collector's peak is several times its mean,
and 18 peaks can add up to the limit. The contract's allowance goes by peak shares, so this can be read as right, but the checker does not excuse it and it stands as a miss. Scaling the peaks to add up to the flood's would
mend it, and would end a rule early when a flood moves between collectors.

**No row moved** in these runs: the /11 is cut from the start, and the hash then kept the shards within 15%. Moves under load are tested on one machine only.

**Ten times was not run,** since three times did not pass whole. It would take about 95 machines, and an observer that is larger than one.

**Flow caches** are not in the checker's load. On one of the same machines, `floodwall bench --scale 0.2 --seconds 130` of a77afa9 passed with `--preset carrier` and with `--preset caches`, once each. Collectors took 1.25 and 1.71 cores and at most 64 and
150 MiB. Replicas took 0.49 and 1.04 cores and at most 225 and 358 MiB. An earlier start failed, as one of its ports was in use.
