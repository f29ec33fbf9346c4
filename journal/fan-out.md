# One write to the edges for each flood

## The problem

With 1,000 floods and 400 enforcers, controllers and enforcers took about a quarter of the cluster's CPU. In 0.3.0:

- Each of three controllers sent each flood's provisional filter and then its commit. A pace held that to 50 writes a second, by
  making a flood wait for a turn.
- Each change copied and compared the whole rule set, on the controller and again on every enforcer, which kept a copy for each controller.
- Each enforcer reported its installations four times a second to three controllers, and saved the whole set every second.

## The roofline

After the copying was gone, an enforcer's profile was flat: about 40% in the kernel, and no function of its own above 2%. It woke 72 times a second
at some 70 µs each, with a cold cache. So the cost is the number of messages.

A flood must reach every edge within a few milliseconds, so the floor is one message to each edge for each flood: 28 a second in this load. An idle enforcer
also sends six pings and three reports a second, and gets six pongs. Through the whole run that is about 410,000 messages for the floods and 120,000 pongs from
the controllers. They now send 710,000, those to other nodes included.

## What changed

| change | |
| --- | --- |
| A change names every rule that it touches, so it applies to any version from its first on. | A node keeps one set, and a message costs what it changes. |
| Only the leader sends at once. A follower holds its filter until the commit shows that the leader has sent it. | Six writes become one, and no flood waits for a turn. |
| A commit travels in the next provisional message, or alone after 160 ms. | As two messages, the two could wake an edge twice. |
| Collectors and aggregators hear of commits at most every 200 ms. | They go through the whole set each time. |
| From 400 edges on, installations wait for each second's report. A set of 1,000 is saved every 10 s. | `installed` shows up to a second later. |

A commit can overtake its provisional filter while that waits out the 8 ms between writes. The first version then treated it as a mere confirmation, and would have held the
flood for 160 ms. A commit that answers an unsent flood is now as urgent as the filter.

## Measured

One virtual machine with 8 AMD EPYC cores ran all 415 nodes and the routers. The load keeps the carrier's floods and edges and little else:

```sh
floodwall bench --preset carrier --scale 0.1 --enforcers 400 --floods 1000 --customers 5000 --addresses 200000 \
    --limit-records 40 --rate 250000 --dashboards 0 --seconds 50 --seed N --binary BUILD
```

The figures include the benchmark's polling of the edges. The builds ran alternately, with seeds 11, 12 and 13.

| | 0.3.0 | now (8aebf5a) |
| --- | --- | --- |
| enforcers, cores | 2.57, 2.49, 2.51 | 1.42, 1.39, 1.35 |
| controllers, cores | 0.78, 0.74, 0.75 | 0.74, 0.72, 0.68 |
| a host flood, from detection to the slowest edge, p50 (ms) | 24, 23, 23 | 11, 11, 10 |
| p99 | 100, 66, 92 | 28, 28, 24 |
| longest | 163, 85, 117 | 76, 64, 33 |

With the leader paused among 200 more floods, it was 15 ms at p50, 50 at p99 and 108 at the longest. The goal of 20 ms at p99 is missed here, where 400 processes
take turns on 8 cores; p90 is 16 to 19 ms. The controllers now also keep the record of attacks, which is about 7% of their time.

The steps were run once each, most under a profiler and beside other changes, so they show only the trend:

| after | enforcers | controllers |
| --- | --- | --- |
| changes and not sets; only the leader sends | 2.07 | 0.86 |
| fewer reports and saves | 1.81 | 0.90 |
| commits in the provisional message | 1.65 | 0.80 |
| followers hold for 80 ms and not 40 | 1.48 | 0.76 |

## Fewer wake-ups

At the whole carrier, enforcers still took 2.9 cores and controllers 1.7. The goal was 0.8 for both, and 4 MiB for each enforcer.

A wake-up costs an enforcer about 100 µs, and the write costs the controller some 25 more. A third of the 100 is in the kernel, a fifth in tokio, and no function of ours has 4%. The samples fall on the first
instructions of `epoll_wait`, `malloc` and `clock_gettime`, which points to cold translation tables in a virtual machine; it has no counters to confirm that. So the roofline is 400 edges times 125 µs, or 0.05 cores for
each wake-up a second. Blocking 20 floods a second at once then takes one core, before any report or ping. **The goal cannot be met on one machine without making floods wait for one another.**

These are counts from the load above, with 50 dashboards, 40 s and about 43 floods a second. The machine was busy, so each change is given in what it counts and not in CPU time.

| change | before | after |
| --- | --- | --- |
| The leader tells the followers what it has sent. They had taken any commit over 80 ms for a failed leader, and then repeated every filter for 1.5 s. | 9,400 messages a second from each follower | 1,500, with the next row |
| An enforcer pings every 2 s while its time is steady. | 6 pings and 6 pongs a second | 1.5 each |
| The enforcer runs as a task. tokio polls its sockets once more whenever it wakes the future in `block_on`. | 3 to 4 system calls a message | 2 |
| An enforcer sends no keepalives between its reports. | 2,056 wake-ups a second in a controller | 1,395, at half the floods |
| A connection sleeps through ticks at which nothing can be due. tokio's wheel wakes a process twice for each timer. | a timer every 300 ms | about one a second |
| The leader leaves 8 ms between proposals for each aggregator, and 100 ms at most. A commit is three syncs and 72 messages with 12 replicas. | 29 commits a second on the tidy load | 10 at most |
| The record of attacks reuses its compression contexts, and adds up drops twice a second and not ten times. | 8% of a controller's samples on the tidy load | not profiled again |
| An enforcer keeps 28 bytes of each row, and not the plan. | 8.9 MiB | 5.9 |
| jemalloc returns freed pages from a background thread. Its decay otherwise runs only when a process allocates. | 5.9 MiB | 4.7 |

The first three took an enforcer from 73 wake-ups a second to 41, and all 400 from 2.83 cores to 1.65. The controllers went from 1.32 to 0.96. Of an enforcer's 4.7 MiB, 2.5 are live allocations and 0.6 the program's relocations.

On a quiet machine with 32 cores, `--preset carrier --scale 0.5 --enforcers 400 --seconds 20 --seed 5` gave these. The two builds did not take turns, and other roles changed between them.

| | 1c511e4: the first three changes, and the rows | 30e8f98: all |
| --- | --- | --- |
| enforcers, cores | 1.56, 1.60, 1.53 | 1.44, 1.51, 1.39 |
| controllers, cores | 1.11, 1.10, 1.07 | 0.90, 0.94, 0.85 |
| time to block, p99 (ms) | 608, 610, 610 | 611, 619, 613 |
| lag behind the ideal detector, p99 | 62, 60, 53 | 44, 50, 41 |

### A longer gap

What is left is mostly one wake-up for each flood. [`experiments/longer-gap.patch`](../experiments/longer-gap.patch) leaves 30 ms between writes to 400 edges, and not 8. It took turns with 30e8f98 on the same load.

| | 8 ms | 30 ms |
| --- | --- | --- |
| enforcers and controllers, cores | 2.34, 2.45, 2.24 | 1.57, 1.61, 1.57 |
| time to block, p50 | 519, 518, 517 | 530, 532, 530 |
| p99 | 611, 619, 613 | 629, 622, 619 |
| lag behind the ideal detector, p99 | 44, 50, 41 | 63, 65, 64 |

That is a tenth of the cluster's CPU for about 10 ms. Time to block comes first, and real edges do not share a machine, so the gap stayed at 8 ms. With matches, [24 ms was tried](whole-carrier.md#what-was-mended) and taken back.

### What failed

| tried | result |
| --- | --- |
| Pings every 2 s whatever the clock does. | A test's enforcer, which drifts by 5,000 ppm, was 7 ms off where 5 are allowed. It now pings twice a second whenever it needed a correction of over 1 ms. |
| Ticks of 500 ms on an enforcer's links. | An edge then took up to 3 s to notice a silent controller, where a test allows 2.2. Only the controller's side was relaxed, to 2.7 s. |
| One codegen unit, measured together with the background thread on a quiet machine. | The guess was that inlining would touch far fewer pages. The cluster took 7.89, 8.16 and 7.85 cores against 8.17, 8.20 and 8.00, and the build 258 s against 110. Not taken. |
| The program's text in huge pages (`-z max-page-size=0x200000`). | 7% less for enforcers in one run, but only if the file was copied in large writes. Not taken. |
| An enforcer's heap in huge pages. | 11% less CPU in one run, and 9.8 MiB against 4.6. Not taken. |
| Collectors' and aggregators' heaps in huge pages (`thp:always`). | One run on a busy machine showed 14% less for collectors. On the quiet one they took 3.63, 3.63 and 3.56 cores against 3.67, 3.78 and 3.54, and the largest grew from 75 to 87 MiB. Not taken. |

## Work that goes by changes

Once the benchmark posted drops to every edge, `--preset carrier --scale 0.5 --seconds 40 --seed 71` gave these on 32 idle cores, in turn and without LTO. Other roles changed between the two builds too.

| | b1265592 | 8bdd8ff4 |
| --- | --- | --- |
| 200 enforcers, ns a record | 263, 270, 278 | 179, 182, 185 |
| 3 controllers, ns a record | 179, 179, 182 | 143, 143, 147 |
| time to block, p50 (ms) | 514, 512, 512 | 511, 511, 511 |
| p99 | 663, 630, 669 | 660, 656, 662 |

The goals were 50 and 35 ns, and both are missed. The changes were not timed one by one:

- From 100 edges on, commits that only confirm go every 400 ms, and installations wait for the second's report. An operator's change does not wait. An edge that silently loses the leader can wait 600 ms for a rule, as it already could among 400.
- A save appends the filters that changed. The set is written whole once the changes are twice its size.
- A second's report visits only the filters that had something counted. A posted line takes one look-up, where it took up to 35.
- An enforcer's timers are made anew before they fire. One that is only reset to a later time still wakes tokio's wheel.
- A broadcast walks the connected peers of one role, and not all links.
- Old reports wait in temporary files, and an enforcer lets go of its configuration.

### What stands in the way

An enforcer's profile is flat: a quarter kernel, a tenth tokio, a tenth the counters, and no other part over 6%. A wake-up is mostly cold misses, and there is still one for each flood. Each posted line costs 1 to 2 µs between JSON, its meter and its report. An idle enforcer with 13,500 rows among 470 nodes had 5.2 MiB of private memory before the last two changes, of which 0.95 was the program's relocations and 0.53 its stack. Half of that was not reached.

| tried or weighed | result |
| --- | --- |
| One worker thread for a controller. | Not built. A write to 2,000 edges would take 38 ms on one thread, and a slow task would hold up the heartbeats. |
| A follower holds what a speaking leader has sent for 600 ms. | An edge that has lost the leader would wait that long whenever the commit is slow, and a test holds it to 260 ms. It holds for 160 ms. |
| Pings in the second's report. | Not built. All edges report at once, so their round trips would be the worst for finding true time. |
