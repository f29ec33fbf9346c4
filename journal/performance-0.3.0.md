# Performance of 0.3.0

These are the figures of 0.3.0 on tidy traffic, which its `--preset carrier` played. [Performance](../docs/performance.md) has the present ones.

All figures are from one virtual machine with 32 AMD EPYC vCPUs and 128 GiB, which ran every node and the
generator. Its host had other tenants, and runs of one load differ by up to 20% in CPU. Figures from separate
machines are in [Deployment](measured-0.3.0.md).

At the carrier's load the goals for time to block are met. Those for CPU, the cluster's memory and a breakdown's p99 are not.

## The carrier's load

`floodwall bench --preset carrier` plays 12 M IPFIX records a second from 400 routers to 60 collectors and three
shards, over 2 M addresses, for two minutes. Limits are worth 100 records a second. There are 1,000 floods at
twice the limit, so none can be proved in under 500 ms.

Three runs of 3800d7b with seeds 90 to 92, alternately with the [baseline](baseline.md), 6924e25 (`--binary`, and the six
shards that it needs). The host was busy during the second and third.

| measure | this version | baseline | goal |
| --- | --- | --- | --- |
| time to block, p50 (ms) | 530, 530, 530 | 548, 552, 551 | |
| p99 | **549, 542, 544** | 631, 627, 635 | 600 |
| longest | 564, 549, 548 | 683, 726, 704 | |
| missed, false or over-wide blocks; counts out of bound | 0 | 0 | 0 |
| cores | 9.5, 10.4, 10.1 | 13.8, 16.1, 14.9 | about 4: missed |
| M records a CPU-second | 1.26, 1.15, 1.19 | 0.87, 0.75, 0.81 | |
| memory, summed over processes (GiB) | 6.3, 6.3, 6.3 | 10.6, 10.8, 10.9 | 6: missed |
| the largest collector (MiB) | 43, 44, 43 | 56 | 64 |
| delta bytes a record, for each replica | 3.92 to 3.93 | 3.91 to 3.92 | 4 |
| a breakdown with every row, p50 (ms) | 6, 8, 6 | 99, 114, 99 | |
| p99 | 66, 80, 80 | 296, 361, 375 | 50: missed |
| 10,000 counts, p99 (ms) | 61, 78, 85 | 47, 73, 50 | 100 |

Each run checked over 2.6 M counts, and all 112 of its windows were complete. The benchmark asks for windows in turn, so
most are loaded ahead. One that is asked for at random is not.

![Percentiles of time to block in each of those runs](time-to-block-0.3.0.svg)

Collectors and aggregators each take about half the CPU, and neither has a part worth more than 30%. The journal has the
profiles and what was tried, for [aggregators](detection.md#what-is-left) and
[collectors](receive-path.md). Signatures, evidence, dual export and the record filters
[cost 12%](feature-cost.md) more CPU, 16% more memory and no measurable time to block.

## Faults and other floods

One run each of `--preset carrier --seconds 24` at a8e22ff, with 300 to 1,000 floods. Every answer was right.

| case | options | time to block, p50 and p99 (ms) | goal at p99 |
| --- | --- | --- | --- |
| within a second of the leader's death, or its pause | `--kill leader`, `--pause leader` | 529, 540; 530, 543 | 1,000 |
| the same for an aggregator | `--kill aggregator` and so on | 529, 539; 530, 544 | 1,000 |
| the same for a collector | | 535, 547; 536, 550 | 1,000 |
| ten times the limit | `--times-limit 10` | 129, 137 | 200 |
| random sampling, from the true crossing, with 50 dashboards | `--random-sampling --dashboards 50` | 30, 43 | 100 |
| 1,000 floods in a second, 400 edges | `--floods 1000 --floods-within 1 --enforcers 400` | 556, 587 | 800 |

The dashboards' data was at most 1.3 s old, and a whole breakdown beside them took 94 ms at p99. The benchmark cannot cut a node off by itself; [Deployment](measured-0.3.0.md) has
nodes and a whole site cut off, and the time for a customer's day of minutes.

## Other traffic

The same, with as many shards as the benchmark chooses from a sample of the traffic. A replica has one thread for merging,
and the tail grows once that passes about 0.8 of a core. Runs this short show about 0.1 more bytes a record. With
sFlow the generator fell behind.

| traffic | options | block, p50 and p99 (ms) | cores | GiB | bytes a record |
| --- | --- | --- | --- | --- | --- |
| more skewed | `--zipf 1.3` | 517, 540 | 6.9 | 3.7 | 1.85 |
| a victim with 40% of all records | only `--scenario scenarios/hot-victim.toml` | 529, 539 | 7.2 | 4.7 | 2.75 |
| high limits, 40 floods | `--limit-records 10000` | 547, 562 | 8.9 | 4.4 | 2.61, for a goal of 1 |
| all sFlow | `--formats sflow` | 532, 719 | 14.6 | 6.1 | 4.12 |
| flat | `--zipf 0` | 529, 539 | 11.4 | 5.6 | 5.78 |
| nine tenths IPv6 | `--ipv6-share 0.9` | 532, 550 | 16.0 | 7.5 | 8.77 |
| 122,000 small, scattered prefixes | `--customers 50000 --scattered` | 532, 576 | 14.6 | 11.5 | 4.60 |
| half of the flows last up to a second | `--flow-ms 1000 --shards 6` | 532, 560 | 16.4 | 7.6 | 9.90 |

The victim's shard used 1.00 times the mean CPU. With 122,000 prefixes the largest collector took 67 MiB, and the cluster
served 1.7 s after it was started. Flows of 15 s and more cost [ten times as much or more](measured-0.3.0.md).

## One collector

`experiments/collector_load.py` with `--senders 8 --warm 0 --seconds 4` and `--collector-cores` apart from the other nodes', three runs
each at a8e22ff. That includes the start, when records wait for their routers' clocks. A loaded
collector spreads over its cores by itself. Decoding stays on one thread, so the goal of twice `nfcapd`'s rate is missed.

| cores | M IPFIX records a second | lost (%) | memory (MiB) |
| --- | --- | --- | --- |
| 1 | 4 | 0, 13, 2 | 73 to 75 |
| 2 | 5; 6 | 0, 5, 3; 4, 9, 9 | 130 to 135 |
| 4 | 6; 8 | 4, 3, 8; 14, 21, 19 | 148 to 154 |
| 2, `nfcapd` discarding its output | 3; 4; 5 | 0, 0, 0; 0, 1, 0; 1, 6, 2 | 10 |

Well past what a collector can take, its windows were partial and a flood at ten times the limit was
blocked in 451 to 588 ms.

## Beside other tools

Debian 12's packages, under one collector's load: 200,000 records a second, Zipf over one /11, on three cores.
floodwall ran all eight nodes of its smallest cluster there (`experiments/as-a-peer`). CPU is user and kernel time
over 10 s. The tools took turns, three times, and none lost a record.

| tool | IPFIX, M records a CPU-second | sFlow | memory |
| --- | --- | --- | --- |
| floodwall, with three replicas | 1.32, 1.48, 1.42 | 1.07, 0.95, 0.94 | 263 to 282 MiB |
| FastNetMon Community 1.2.4 | 0.44, 0.47, 0.55 | 0.51, 0.47, 0.51 | 2,283 MiB |
| pmacct 1.7.7 | 0.27, 0.27, 0.28 | 0.22, 0.23, 0.22 | 528 MiB |
| nfdump 1.7.1, which only stores | 2.61, 2.29, 2.35 | not measured | 7 MiB |

At the medians that is 3.0 and 1.9 times FastNetMon's figures; the goals are 6 and 4.

From a flood's onset to the call of a notify script, for 16 floods at that load, on an earlier build (least, median and most, in ms):

| flood | floodwall | FastNetMon, `average_calculation_time = 1` |
| --- | --- | --- |
| twice the limit | 526, 562, 578 | 843, 1,429, 1,990 |
| ten times | 110, 147, 170 | 207, 830, 1,464 |
| 2.1 times for two seconds | 510, 539, 555 | 869, 1,264, 1,957 |
| 1.5 times for one second | 692, 731, 775 | none caught |
