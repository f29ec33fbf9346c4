# What is left of a collector's cost, and of the memory

## The problem

At half the carrier a collector costs 770 ns a record, and the cluster holds 6.4 GB where the goal is 3.1. This entry has a search for any step of 3% or more. **It found none for the processor time of a healthy cluster.** It found two for other loads, and one for memory.

## Method

The builds were optimised, without LTO, on a machine that was so busy that one build took 690 or 960 ns in equal runs. So old and new ran at the same time. The example `collector_costs` now prints a digest of all that it sends. In clusters, nodes of each build or setting ran side by side.

## The profile

At 0.3 of the carrier, a collector spent 22% of its time in the kernel. No source file had 3%, and no line 1.5%. The largest were the routes of IPv4 (2.6%), prints (2.4%), shapes (4.3% in two files), the routes of IPv6 (2.0%) and the sums of caught records (2.0%). Each is about 1% of the cluster. An enforcer's profile was as flat as [before](fan-out.md#what-stands-in-the-way).

## What each change gained

| change | load | before | after |
| --- | --- | --- | --- |
| An edge keeps each row's limits encoded, and rows share the rest of their settings. | 0.25 of the carrier, twenty edges of each build | 6.5 MiB of private memory | 5.6 |
| An alarm is divided among short replicas by the collector's routes. | `collector_costs divided` | 80, 167 and 104 ns a record | 53, 112 and 82 |
| A run of long flows is sketched once, except for the rows that change. | `collector_costs caches changes`, both on one core | 804 and 763 ns a record | 746 and 712 |

**Limits.** A heap profile showed that nearly every row of the carrier has settings of its own, as any has whose limits were learned. Those took 216 bytes and a list at every edge, which reads limits only to check a flooded row's grounds. They cannot be dropped, because the edge writes its cached plan from them. The gain goes with the rows, so it should be about 1.8 MiB for each edge at half the carrier, or 6% of that cluster. That run was not made.

**Dividing.** While replicas divide their rows, a collector cuts each alarm down three times. Each sign then cost three misses in the plan's tables, and its row stayed in memory as a whole copy for good. That was 7% of a collector in an overloaded run, which is when it can least afford it. A route now has two bits for its replica, and the tick has just read those routes. The digests are equal, and the rig holds 3 to 7 MiB less. After a backlog, an alarm is divided by the newest tick's plan and not by its own.

**Long flows.** A sketch is counted under one plan, so with a plan each second every run was sorted, routed and written once for each of its seconds. That took the rig from 580 ns to 740, and its deltas from 2.8 bytes a record to 8.2. Now the traffic to changed rows is taken out, and the rest is written once and repeated. Each part keeps its own share of the error bound. Three earlier pairs on separate cores gave 691 against 656, 878 against 1,197, and 964 against 779, which shows how little such pairs are worth. **The bytes are still three times as many,** since a replica takes no sketch that spans plans. The tier-1's flows last a second at most, so it gains nothing.

## What was not taken

| jemalloc's settings | edge, MiB | collector | replica | processor time |
| --- | --- | --- | --- | --- |
| as they are | 6.6 | 76 | 202 | |
| `tcache_max:4096,tcache_nslots_small_max:32` | 6.1 | 76 | 195 | no difference showed |
| the same with `dirty_decay_ms:2000` | 6.0 | 72 | 190 | about 1.5% more for collectors, in two runs with the places swapped |

With no caches and no decay, in an overloaded run, edges had a quarter less memory and collectors a sixth less, and collectors took a fifth more time. So the guess that much of the memory is the allocator's slack was wrong. Most of a collector's is kept records and specimens, on which blocks and matches depend. The settings stay as they are.

A collector could sleep through its messages until the next tick, since it acts on no watch before that. It was not built, because it would read the answers to its pings late, and true time rests on those.
