# Measurements of 0.4.0

These figures are from one virtual machine with 32 AMD EPYC vCPUs and 128 GiB, which ran every node and the simulated routers. Its host had other tenants.
`experiments/final_figures.py` takes them. Times are in milliseconds. A flood is at twice its limit, so an ideal detector needs about 500 ms. Time to block runs until
every edge's filter leaves less than the limit. CPU is user and kernel time of all nodes. A collector's memory is resident, with about 18 MiB of shared code, and the cluster's is its proportional set size.

## The whole carrier

`floodwall bench --preset carrier --seconds 40` plays the [untidy load](../docs/simulated-routers.md): 12 M records a second from 400 routers to 60 collectors and four shards, with 400 enforcers, 50 dashboards and
1,002 floods. Every block and count was right in all three runs. In the third, the simulated routers fell 1.5 s behind.

| measure | three runs | goal |
| --- | --- | --- |
| time to block, p50 | 539, 531, 539 | |
| p99 | 652, 634, 1,677 | 800: missed in the third |
| lag behind the ideal detector, p99 | 90, 67, 857 | 100: missed in the third |
| five protocols and the carpet, longest | 660, 621, 1,657 | 1,000: missed in the third |
| windows complete in time, of 31 | 31, 31, 26 | |
| M records a CPU-second | 0.82, 0.88, 0.82 | |
| bytes a record to each replica | 3.4, 3.4, 3.4 | 4 |
| a random window's whole breakdown, p99 | 169, 89, 854 | 50: missed |
| the largest collector (MiB); the cluster (GiB) | 78, 77, 113; 7.6, 7.5, 8.6 | 64; 6: missed |

One more run killed and then paused a node of each role. Floods that began near those eight faults took 644 ms at p99 and 741 ms at most, for goals of 900 and 1,500.

## Against 0.3.0

0.3.0 cannot carry the whole carrier on this machine, so the two took turns on the same seeds and shards at `--scale 0.5 --seconds 30`.

| measure | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| time to block, p50 | 514, 508, 513 | 567, 567, 562 |
| p99 | **616, 595, 617** | 1,631, 1,339, 1,319 |
| five protocols and the carpet, longest | 612, 591, 606 | 2,276, 2,448, 2,271 |
| false blocks | 0, 0, 0 | 0, 5, 1 |
| M records a CPU-second | **0.98, 0.90, 1.03** | 0.50, 0.50, 0.50 |
| the largest collector (MiB) | 73, 71, 71 | 44, 45, 44 |
| on `--preset tidy` at 12 M records a second: p99 | 537, 538, 537 | 545, 551, 560 |
| on that load, M records a CPU-second | 1.55, 1.36, 1.50 | 1.17, 0.98, 0.97 |

For CPU that is 1.96 times at the median on the untidy load, for a goal of 2, and 1.4 times on the tidy one, for a goal of 1.8.

## Other loads

Each row is one run.

| load | time to block, p99 | M records a CPU-second | what misses its goal |
| --- | --- | --- | --- |
| flow caches, an eighth of the carrier | 800 | 0.81; 0.3.0: 0.28 | The goal is three times. A collector takes 143 MiB. |
| flow caches, the whole carrier | 3,536 | 0.49 | The machine is full. 19 floods were late and no window was complete in time. |
| flat traffic, a quarter of the carrier | 655 | 0.90 | It takes 4.3 bytes a record. |
| all sFlow, a quarter | 582 | 0.84 | |
| nine tenths IPv6, a quarter | 658 | 0.86 | It takes 6.0 bytes a record. |

Four times the records over the same addresses take 3.1 times the counting lane's bytes, for a goal of 2. The journal has [scattered prefixes, high limits and FastNetMon](benchmark.md), measured on earlier commits.

## Against the roofline

These are nanoseconds of CPU for each record at half the carrier. The floor is a prototype's, measured apart on ten cores at 4 M records a second. It has IPFIX alone, a tenth as many processes,
and no clocks, rules, queries or edges.

| stage | reached | prototype |
| --- | --- | --- |
| collectors | 585 | 185, of which about 100 is receiving, decoding and waking |
| three replicas | 200 | 55 |
| controllers | 115 | |
| enforcers | 115 | |

A collector's profile is flat, with about a quarter in the kernel. The journal has the profiles and what was tried, for [the alarm lane](signs-by-time.md),
[the windows' sums](window-sums.md) and [the edges](fan-out.md).

## One collector

On four cores, with IPFIX at 5 M records a second, `experiments/collector_rates.sh` lost 0, 0, 0.09, 0 and 0% in five runs, and at 8 M it lost 7 and 19%.
In earlier runs `nfcapd` lost 0.3 to 4.9% at 5 M, and 22 to 26% at 7 M. The goal is no loss at `nfcapd`'s best rate, which is about 5 M.
The script needs a folder of load generators and other tools that is not in this repository.
