# Where the time goes

## The question

The whole carrier and its simulated routers fill one machine of 32 cores, and starved nodes do other work than healthy ones. So one machine cannot show how a block's time divides at full size, or what the nodes wait for. Ten machines of eight cores can, laid out as in [the earlier runs](whole-carrier.md#separate-machines).

## Method

`experiments/carrier_on_machines.py` played `--preset carrier` for 60 s with seeds 201, 202 and 203, and no fault: 12 M records a second, 60 collectors, 12 replicas, 400 edges and 1,002 floods. The tier-1's load cannot be played yet, so this is the largest size that there is. The build was a plain release build of 07c4ef45. The machines were virtual, with AMD EPYC processors, 1 ms apart, and their hosts took 8 to 14% of their time. The routers were up to 411 ms late, and skipped nothing.

`experiments/where_time_goes.py` made both tables. It read the kernel's accounts for 35 s in the middle of each run. The shares for disks and functions are from 15 s of `perf` in the third.

## A block

A flood is a single request, and its last phase ends when the last of the 400 edges has a filter that stops it. Each cell has the three runs, in milliseconds.

| phase | half of the floods | 90% | 99% | the last | the limit |
| --- | --- | --- | --- | --- | --- |
| until an ideal detector has proof | 490, 492, 491 | 546, 547, 549 | 603, 604, 600 | 692, 728, 760 | the same |
| from then until a replica has it | 33, 34, 36 | 43, 45, 48 | 57, 65, 61 | 134, 90, 91 | 1 |
| from then until the last edge stops it | 25, 21, 31 | 57, 48, 67 | 94, 80, 123 | 2,059, 692, 260 | 3 |
| **time to block** | **556, 551, 567** | **615, 616, 635** | **696, 693, 703** | **2,609, 1,248, 835** | **495 for half, and 606 for 99%** |

The limit is the ideal detector's time, which the sampling sets, plus three one-way trips of half a millisecond, plus one flood's writes to 400 edges, at 19 µs each over three controllers. A block takes 1.13 times its limit at the median, and 1.15 times at the 99th percentile.

Nearly all of the second phase is waiting for a collector's next tick, which comes every 25 to 100 ms. In the third, a controller leaves 8 ms between writes, and 66 edges that share a machine wake at once and queue for its cores.

**The last ones** were last for two reasons, and neither is a slow machine. Of the 33 slowest floods, 21 had a worth of 105 or 158, so that the samples came late by chance. Seven imitated their service, and their first matches left too much. They include every flood that took over 840 ms. The other five were wide targets, for which the third phase took 170 to 260 ms.

One answer was wrong in the first run: a flood's fifth vector [got through for all of its 8 s](the-rest-of-a-changed-flood.md).

## The machines

The cells are in cores, over all of a role's nodes. A node waits when it is neither running nor queued, and it then waits for a tick or a message.

| role | computing | in the kernel, mostly sending and receiving | on disk | queued for a core | ns a record | the limit |
| --- | --- | --- | --- | --- | --- | --- |
| 60 collectors | 8.5, 8.4, 8.6 | 2.3, 2.0, 2.1 | 0.02 | 4.3, 5.0, 7.4 | 860 | 145 |
| 12 replicas | 5.1, 4.7, 5.2 | 1.0, 0.8, 0.9 | 0.01 | 2.0, 1.1, 1.6 | 465 | 55 |
| 3 controllers | 0.9, 0.8, 0.9 | 0.4, 0.3, 0.4 | 0.00 | 1.2, 0.6, 0.9 | 95 | 11 |
| 400 edges | 2.4, 2.4, 2.4 | 0.8, 0.7, 0.8 | 0.00 | 14, 17, 22 | 245 | 15 |
| **the cluster** | **16.8, 16.2, 17.1** | **4.5, 3.8, 4.1** | **0.04** | | **1,665** | **226** |

The cost of a record is the benchmark's own figure, over the whole of the three runs. The limits are from small programs of their own: one read of each datagram, its decoding and one look-up for collectors, a prototype that only adds up for replicas, and one write of 19 µs and one wake-up of 27 µs for each edge and flood. The nine machines were idle for 40 to 46% of the time, and waited for their disks for 0.4%.

## What follows

A user no longer notices the wait, and no machine waits for another. The cost is 7.4 times its limit, and four fifths of it is computing. So each node needs less to do.

- **Collectors** are half of the cost. Their profile is flat: sifting for the alarm lane takes 8%, and placing, shaping, marking and the look-up take 3 to 4% each.
- **Replicas** spend an eighth of their time looking for copies, though this load has none.
- **Edges** spend three quarters of their time outside the kernel, partly in walking all of their filters and rows for each change.
- **Overload** is where blocks are really late. [Its figures](performance-0.6.0.md#overload) are seconds, and not tens of milliseconds.

## After the first redesigns

Half the carrier was played on one idle machine of 32 cores, with the leader killed, three times for each version in turn. Both were plain release builds, and drops went to every edge. Each cell has the three runs, in nanoseconds a record.

| role | 0.7.0 | 73002c1f | the limit |
| --- | --- | --- | --- |
| collectors | 920, 950, 910 | 760, 800, 770 | 145 |
| replicas | 460, 450, 440 | 400, 420, 400 | 55 |
| controllers | 190, 190, 180 | 140, 150, 140 | 11 |
| edges | 310, 320, 310 | 180, 190, 180 | 15 |
| **the cluster** | **1,880, 1,900, 1,840** | **1,480, 1,560, 1,490** | **226** |

That is 1.25 times the records for a CPU-second, where the goal is three times. The collectors' [decoding](steady-datagrams.md) and [lanes](lanes-of-a-collector.md) each lost two fifths in a process of their own, but whole collectors lost only a sixth against 0.7.0. Receiving and the fixed cost of ticks are unchanged, and the rest of that gap has not been explained. No build with a profile or fat LTO has been timed.

At the tier-1's size, [one thread of each replica](tier-1.md#what-stands-in-the-way) is the limit.
