# The baseline

The baseline, which the journal calls `baseline`, is commit 6924e2521e0e01f60d0cec9aad2fad485ce7b15d, the first on which the carrier's load
passed for two minutes. It is late: earlier commits were tried and collapsed ([detection.md](detection.md)), so
it already has the first round of tuning.

`floodwall bench --preset carrier`, on a virtual machine with 32 AMD EPYC vCPUs:

| measure | result |
| --- | --- |
| load | 12.00 M records a second for 120 s; 400 routers, 60 collectors, 6 shards |
| generator | 224 of 132,760 ticks late, by 247 ms at worst; nothing skipped |
| time to detect | p50 541 ms, p99 614 ms, max 705 ms |
| time to block | p50 548 ms, p99 624 ms, max 696 ms |
| floods | 1,000 blocked; none missed, false or over-wide |
| counts | 2,754,318 checked, none out of bound; 112 of 112 windows complete |
| CPU | 13.56 cores, 0.88 M records a CPU-second |
| memory | 11,061 MiB |
| deltas | 3.92 bytes a record |

The longest time to detect is above the longest time to block because a rule can record a later proof than the
one behind its provisional filter. That explanation was not checked.

## Against 7d31df5

Alternately, 30 s and 250 floods a run, seeds 21 to 23. The later commit has only fixes, and is no faster.

| commit | time to block, p99 | cores |
| --- | --- | --- |
| `baseline` | 699, 629, 642 ms | 13.8, 13.3, 14.2 |
| 7d31df5 | 657, 646, 658 ms | 14.3, 13.5, 13.7 |

Rules' signatures, dual export and evidence were built before any commit passed at this load, so their cost was
never measured by a run without them. In a profile at e6c237f, sightings took about 2% of the cluster's CPU and
the dual-export arbiter about 0.5%.

## Against c41366c

Three alternating two-minute runs are in [the manual](../docs/performance.md). The 99th percentile went from 613 to
686 ms down to 543 to 546, and the cluster from 14.0 to 16.4 cores down to 9.5 to 10.7.

Beside FastNetMon the ratio did not move for IPFIX: 2.5 before and after. That cluster has one collector, so the
aggregators' work for each entry was a small part of it. Half of its time is the collector's, and a quarter is the
kernel's, much of that for waking eight processes.
