# A tier-1's worst hour

## The load

`--preset tier-1` is [the scenario](../scenarios/tier-1.toml) for the whole of the target. Four things had to change before it could be played and judged.

| what was in the way | what was done |
| --- | --- |
| A table of 128 M addresses would take 650 MB in every process that plays routers. | The busiest four million of a family keep their ranks. The rest of the Zipf weight, about a sixth, goes evenly to all addresses, which are computed. That is harder on a cache than a true tail. |
| Drops went to one edge, which hid what 2,000 edges' reports cost. | Every edge is told its share of every flood, once a second. |
| One watcher would have to fetch 2,000 listings of 3,000 filters, which is gigabytes a minute. | Each machine lists its own edges, and keeps only the first and the last to install each rule. |
| A storm under a short budget was owed nothing. | Each victim of a pulse must be stopped within 3 s by any filter around it, with no gap until its flood ends. |

A pulse is timed at one polled edge, plus the time that its filter took to reach the last of the others. Only a filter that a listing showed at every edge counts. Floods that no listing can settle are counted as unknown, and fail the run if they are over 1%.

## The question for separate machines

One machine holds about a tenth of this load, and most of what is in doubt grows faster than the load does: connections go with collectors times replicas, reports with edges times rules, and the plan's cost with nodes times rows. So only the whole size can show which of them breaks first.

The nodes need about 100 cores at the surge, their routers 25, and the edges 40. With room for the network's own work, that is 37 machines of eight cores: one watcher, twelve for the controllers and replicas in three sites, and four in each of six sites for collectors and edges.

## The first whole runs

`experiments/tier1_on_machines.py` played 180 s on those 37 machines, with 150 ms between every two sites and packets of up to 60,000 bytes. The builds had neither LTO nor a profile. The machines were virtual, and their hosts took from nothing to 58% of a machine's time, so the routers were up to 4 s late and skipped 0.1 to 0.2% of their records. All 2,224 nodes served within 80 s of a cold start, before the delays were set.

**The first run was void.** Its customer file had been written with another seed, so thousands of busy hosts had the wrong limits and filled the budget. `bench --attach` now refuses such a cluster. Its profile still showed that a collector spent 30% of its time writing sketches at 520,000 rows, and that edges had given up on the replicas and sent the controllers their whole reports.

**The second run failed.** Its code was aa39e929 with the mended reports. The leader's site was cut off and killed at 120 s, and came back on empty disks at 140 s.

| what must hold | what happened |
| --- | --- |
| No false block, and no count out of bound. | None was seen. Only 464,000 counts could be checked, all of windows that were not complete. |
| Blocks take 900 ms at p99. | Before any storm, the first filters came after 6 to 13 s. Of 1,385 floods, 663 never had a rule. |
| Every pulse is stopped within 3 s. | Of 20,000 victims, 5,175 were never stopped, and 9,723 late. |
| Changes are in force within 10 s. | Over 1% were never accepted, and only about 37 plans came in 130 s. |
| Windows are complete. | None of 112 was, and most questions got a 503. |
| The site returns. | Its nodes did not serve 60 s after their restart. |

| role | cores | the largest (MiB) | sent (MB a second) |
| --- | --- | --- | --- |
| 200 collectors | 59 | 914 | 916 |
| 21 replicas | 33 | 2,983 | 43 |
| 3 controllers | 5 | 1,890 | 190 |
| 2,000 edges | 14 | 192 | 363 |

That is 3,500 ns for each of 32 M records a second, from a cluster that was not doing its job.

### Why

The machines were a quarter to a half idle for most of it, so single threads were the limit, and not cores. These causes come from profiles and logs.

| cause | what has been done |
| --- | --- |
| A replica's detector fell behind from the start. Its spans and its folding of copies cost by the number of routers, and a third of 2,000 were copies. | [Both are cheaper](many-routers.md). |
| After the first pulse, a controller went through all of its accounts for each late line of a report. | They are [indexed](adding-up-reports.md). |
| A busy controller left new connections silent, so 2,200 peers called again and again, each with a costly handshake. The leader took no connection from 51 s on. | New connections are kept alive, and handshakes are cheaper. |
| Every edge held the whole table, which took 158 MB, and a returning site fetched it 370 times. | Edges get [an outline](one-table.md). |
| A plan came every second, and each made replicas discard judgements and collectors rebuild routes. | Both outlast unrelated plans. Long flows are sketched once, but still sent for each. |

## The third run

The question is the same, for the code with those five changes: which of them were the cause, and what breaks next?

It had the same layout and faults, seed 403, and a plain release build of 73002c1f. The hosts took up to 46% of a machine's time. **It failed too, but the controllers and edges now hold.**

| | second run | third run |
| --- | --- | --- |
| a cold start, until every node serves (s) | 80 | 29 |
| first filters from 10 to 20 s, median (ms) | about 8,000 | about 1,000 |
| time to block, p50 and p99 (s) | too few to say | 13 and 53 |
| floods with no rule, of 1,385 | 663 | 210, of which 178 began after 150 s |
| the storm's victims, never stopped and late, of 20,000 | 5,175 and 9,723 | 0 and 2,394 |
| false blocks | 0 | 0 |
| windows that were answered as complete, of 112 | 0 | 0 |
| cores of collectors, replicas, controllers and edges | 59, 33, 5.1, 14 | 46, 39, 2.5, 15 |
| what edges send (MB a second) | 363 | 41 |
| the largest replica and edge (MiB) | 2,983 and 192 | 4,657 and 123 |
| the lost site, a minute after its restart | nothing served | edges and collectors served, and replicas did not |

No count could be checked, since no question about a window was answered. Over 1% of the changes were again not accepted.

### What stands in the way

**A replica's own thread is full.** On each of the three machines that were looked at, `top -H` showed it at 99.9% at 20, 40 and 80 s, long before the surge, while other cores were idle. That figure was later found to be the whole process's, cut off at one core, so it proved nothing. The scheduler's own counts, on one machine with 2,000 routers, did show the thread at 93 to 100%. Floods were then detected 5 to 12 s late, and reached the polled edge about 250 ms after that. Answers about windows wait for the same thread.

Its profile is flat: alarms from 200 collectors, the search for copies among 2,000 routers, adding deltas to windows, and after a pulse `Copies::outweighed`. Much of that goes by routers and collectors, and not by records, so more shards would help little. Counting and the search for copies have to leave that thread, and alarms have to be filed on several.

After the lost site came back, no flood was detected from 150 s on. That has not been traced.

The largest load that is known to pass is the carrier's.

## The fourth run

A replica now [counts beside its detector](a-thread-for-counting.md), and [weighs copies more cheaply](many-routers.md). One machine cannot say whether that is enough, because 200 collectors and their routers fill it before a replica has a whole shard's load. So the question for the same 37 machines is how busy each of a replica's threads is at the whole load, by the scheduler's counts, and whether detection survives the site's return.

It had seed 404. **It failed, and worse than the third.** A first start was void, because the routers were not ready at the second that had been set.

| | fourth run |
| --- | --- |
| floods with a rule that the API confirmed, of 1,385 | none, though 135 had a filter at the polled edge |
| the storm's victims, never stopped and late, of 20,000 | 2,840 and 6,003 |
| false blocks, and windows that were answered | none |
| a replica's own thread, its counting thread and its connections' (% of a core) | 40 to 70, 30 to 58, 25 to 45 |
| the same threads' wait for a core (%) | 5 to 50 each |
| cores of collectors, replicas, controllers and edges | 64, 46, 4.5, 17 |
| what edges send (MB a second) | 681 |

No thread of a replica was full any more, but its machine was, partly with the work of delaying packets. The collectors' machines were 95% busy in the surge. The collapse was the controllers': from the first pulse on, [the edges' orphans](orphans-in-turns.md) left them no time to commit, and they had no leader a minute after the load had ended.

## The fifth run

Edges now take turns with their orphans. The question is whether the controllers then hold, and what the nodes do when they are not short of cores. So each controller and replica has a machine to itself, and there are 36 for collectors and edges, which makes 61.

It had seed 405. **The controllers held, and the run still failed.** One machine's routers were not ready in time, so a thirty-sixth of the export was missing, and nobody listed its 55 edges. The judge therefore gives no time to block. The hosts took up to 58% of a machine's time.

| | fifth run |
| --- | --- |
| time to detect, p50 and p99 (s), where the ideal is 0.5 | 0.68 and 60 |
| floods with no rule, of 1,385 | 163, of which 77 began after 150 s |
| the storm's victims that were covered, of 20,000 | all |
| false blocks, and counts out of bound among 2.3 million | none |
| windows that were complete, of 112 | none |
| cores of collectors, replicas, controllers and edges | 58, 63, 5.4, 20 |
| what collectors and edges send (MB a second) | 1,170 and 82 |

Most floods were detected in 0.65 to 1.0 s throughout. From the first pulse on, 2 to 18% of each ten seconds' floods got no rule, and some others were detected only as the lost site's export fell away, up to 73 s late. That fits one shard whose replicas were all behind, and the API named shard 6 as not answering. A replica drops alarms that are over 10 s old, but still searches their clues and counts every delta, so it can stay that far behind. After the site's return it was four floods in ten. We infer this from the times, and did not see it in a profile.

The controllers shed evidence from 60 s on, with one thread at 70% in the accounts. They committed about five changes a second of the ten.

## A part of the tier-1

The whole load fails, so the question is how much of it passes with the same faults and distances. A quarter takes 22 machines, with a machine for each controller and replica.

It had seed 406, a plain release build of 0.8.0, and the same 180 s. The routers kept their pace, and the hosts took up to 55% of a machine's time for ten seconds. [The manual](../docs/performance.md#a-tier-1) has the figures. **Every flood was blocked within 3 s and every count was right, but it misses three goals.**

- 27 of 348 floods took over 900 ms. Nine began in or soon after the first pulse, and 17 between the site's loss and ten seconds after its return.
- 147 of the storm's 5,000 victims took over 3 s, and up to 3.6 s. For 129 more, no listing showed whether every edge had the filter in time, which also fails the run.
- Changes took 16 s at the median, and over 1% were never accepted. Each of the twenty writers waits for its answer and must get one in two seconds, so at this distance an answer must take longer than that. We did not trace where its time goes.

The 75 partial windows have their reasons. Twenty name a collector that was not heard from, forty one that had not been listening throughout, and fifteen a router that changed its sampling rate.

Since a quarter misses those goals, a half was not played. A fiftieth passes in one site, and a tenth did with an earlier, more lenient judge. No run was an hour long.

## What to do next

1. Have a replica that is behind skip clues and refuse deltas before it lets alarms grow old, so that it always detects.
2. Adding up windows for dashboards takes about a core of each replica. Give that less time when detection is behind.
3. Find why a change of one row takes over two seconds between distant sites.
4. Spread a controller's accounts over threads.
