# A benchmark on the carrier's real traffic

The headline figures of 0.3.0, a p99 of 545 ms and 1.2 M records a CPU-second, came from tidy traffic: one format, one
sampling rate, true clocks, and evenly paced floods of one protocol on idle hosts. A block counted from its first filter,
whatever that filter matched. No carrier has such traffic, so the figures said little about one.

## What the load is now

`scenarios/carrier.toml` is the load that the goals are set for. Where they leave a choice, these were made:

| choice | why |
| --- | --- |
| A flood has equal traffic on the wire at every router. | Equal samples would put most of it behind the routers that sample least, and make a limit of 200 kpps worth 69 samples instead of 105. |
| Floods last to the end of the run. | Floods of 5 s that start over 106 s are 50 at once, and not 1,000. |
| The 12 M records a second include the floods. | The victim with 40% and the floods' 1.5 M would otherwise make it 18 M. At ten times the carrier the floods stay 1,000, since the routers' room for rules does not grow, and the background takes the rest. |
| A victim's own traffic is up to a fifth of its limit. | More would bring the crossing forward and flatter the time to block. |
| The late tenth are all flow exporters. | An sFlow sample has no time but its datagram's, so a late one is misplaced by definition. |
| Only the background has records of several packets. | Random batches have more variance than random sampling, so traffic at 0.7 times a limit would not be what the promise covers. |
| The carpet's /24s are at 0.4 times their own limit. | A thin carpet hides the wait for narrower targets, which is what made 0.3.0 slow. |

A flow that lasts is drawn backwards from its end. If it would begin before its flood, it is cut there and kept with the
probability of the part that remains. Cutting it and always keeping it, the first idea, piles traffic up at the flood's start: by
calculation, 60 s flows would add 0.8 times the flood's rate to its first second.

## What is measured

**A flood is blocked when the filter leaves less than the limit.** An edge says when it installed a filter, but not when it
widened one. Polling 400 edges would cost more than the cluster does, so one is polled every 25 ms, and the wait for its
widening is added to the slowest edge's installation. Every edge's filter must stop the flood when it is next listed.
A filter that widens before the first poll sees it is flattered by up to one poll; any other widening is overstated by as much.

**The ideal detector** takes each record at the moment it was sent, spreads it over its own span to the millisecond, and
applies the crossing and `chance::Samples::beat_chance`. It shares that function with the product, so the lag measures
the path and not the test.

## 0.3.0 on it

One run each of 7cafafa under the benchmark of bfc01cb, on an otherwise idle virtual machine with 32 AMD EPYC cores. Times are in
milliseconds, as p50 / p99 / longest. The command is `floodwall bench --binary OLD` with the options shown.

| | `--preset carrier` | `--scale 0.5 --seed 2` | `--scale 0.5 --seed 3` | `--scale 0.5 --kill leader` |
| --- | --- | --- | --- | --- |
| shards | 4 | 2 | 2 | 2 |
| generator | fell behind | kept pace | kept pace | kept pace |
| time to block | 1,666 / 12,053 / 25,107 | 562 / 1,460 / 2,265 | 579 / 1,524 / 2,293 | 564 / 1,503 / 2,427 |
| hosts | 1,497 / 5,732 / 6,756 | 548 / 911 / 1,052 | 565 / 942 / 1,227 | 552 / 1,140 / 1,309 |
| /24s, longest | 6,442 | 820 | 696 | 1,220 |
| five protocols, p50 and longest | 3,406, 25,107 | 993, 2,262 | 1,051, 1,898 | 1,041, 1,864 |
| the carpet | 3,002 | 2,265 | 2,293 | 2,427 |
| within a second of the death | | | | 552 / 895 / 1,265 |
| ideal detector | 696 / 1,470 / 2,062 | 492 / 587 / 643 | 494 / 594 / 632 | 485 / 588 / 653 |
| lag behind it | 979 / 11,088 / 24,464 | 52 / 929 / 1,735 | 62 / 1,022 / 1,755 | 55 / 1,004 / 1,970 |
| late, false blocks | 267, 2 | 0, 2 | 0, 2 | 0, 5 |
| windows complete in time, of 51 | 1 | 29 | 27 | 23 |
| cores: collectors, aggregators | 10.1, 5.8 | 4.2, 5.3 | 4.3, 5.6 | 4.4, 5.4 |
| cores: controllers, enforcers | 1.5, 2.9 | 1.1, 1.5 | 1.2, 1.5 | 1.1, 1.5 |
| M records a CPU-second | 0.56 | 0.49 | 0.47 | 0.49 |
| MiB: largest collector, cluster | 127, 19,637 | 57, 7,751 | 58, 7,847 | 67, 8,162 |
| bytes a record to each replica | 3.1 | 5.2 | 5.2 | 5.0 |
| a random window's breakdown, p50 and longest | 740, 2,768 | 146, 819 | 203, 747 | 221, 726 |

No run missed a flood, blocked too wide or had a count out of bound. 0.3.0 cannot carry the whole carrier beside its routers on this machine, so
ratios against it are taken at half. Even there its replicas run out of their one thread once most floods are on, and windows stop completing.
The cluster's memory is the sum of resident sizes, which counts the program's shared pages once for each of some 240 or 475 processes.

| other loads | time to block | M records a CPU-second | answers |
| --- | --- | --- | --- |
| `--preset tidy --seconds 30`, 3 shards | 530 / 547 / 573 | 1.09 | all right |
| `--preset caches --scale 0.25 --seconds 80`, 1 shard | 3,261 / 10,557 / 10,557 | 0.38 | 170 of 253 floods missed, no window complete |

The benchmark's own process took 7.3 cores for the whole carrier, 3.5 to 3.8 for half, and 4.4 for the tidy load.

## The routers' own cost

At the whole carrier the benchmark took about 7 of the 32 cores, and once fell 1.3 s behind. The aim was 2.5 cores with the load unchanged.
The judge and the ideal detector were not the cause, since both run after the routers have stopped.

| change | why |
| --- | --- |
| Routers that carry the same floods share one table of them, and search it from a guide. | Each had 30 KB of its own, and a binary search through cold memory was the hottest spot. |
| One bit for its subnet lets most packets past the blocks. | Each packet cost three hash lookups. |
| Unchanged blocks are not handed out again, and drops are added up in an array. | All threads met a new table every 25 ms. |

`cargo run --release -p floodwall-traffic --example digest` plays 52 million records on one thread with no sockets. Its digest of all datagrams is the same before and
after, so the load is the same to the byte. Its cost fell from 204 to 110 ns a record, in one run each on a busy machine.

**In the benchmark that gained little, and the aim is missed:** the whole carrier still takes 7.0 cores. A thread that wakes every 4 ms among 475 processes
starts cold, and most of the cost was never ours. This profile is of a061fd7 at the whole carrier.

| part | share | cores |
| --- | --- | --- |
| `sendmmsg` for about 900,000 datagrams a second, less the next row | 40% | 2.8 |
| the kernel's receive path, `net_rx_action` | 19% | 1.3 |
| sleeping, and the rest of the kernel | 4% | 0.3 |
| making the records, and asking the cluster | 37% | 2.6 |

**Loopback's receive path is charged to the sender.** The kernel runs that soft interrupt inside the sending call, up to the collector's socket queue, and this kernel does not account
interrupt time apart. So 1.3 cores, or 110 ns a record, that a collector's machine would spend on a real interface are in no role's figure, beside whatever its driver costs. That holds alike for
every build and every other tool measured here. Reading the socket and copying the datagram are charged to the collector.

Segmentation offload would cut the sender's kernel time most, and was not used. Loopback hands such a batch whole to a socket that accepts coalesced datagrams, as a collector's does. That would
make the collectors cheaper than they are, and it needs datagrams of equal size. So 4.4 cores are the floor for this load.

## Loads that were not tuned on

One run each of a061fd7 on 32 idle cores, by `experiments/final_figures.py untuned`. They are at a quarter of the carrier, and the last at half. Every answer was right.

| load | time to block | lag, p99 | M records a CPU-second | counting and alarm bytes | breakdown, longest | largest collector, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| the usual mix | 510 / 614 / 673 | 47 | 0.89 | 1.2, 2.3 | 19 | 73 |
| flat | 508 / 614 / 668 | 52 | 0.93 | 1.2, 3.3 | 22 | 71 |
| all sFlow | 464 / 586 / 632 | 39 | 0.84 | 0.9, 2.1 | 17 | 64 |
| nine tenths IPv6 | 510 / 614 / 671 | 46 | 0.84 | 1.7, 4.5 | 18 | 94 |
| ten times the customers, scattered | 507 / 623 / 659 | 46 | 0.79 | 2.0, 2.3 | 59 | 87 |
| limits ten times as high, a tenth of the floods | 506 / 2,693 / 2,693 | 2,212 | 0.98 | 1.1, 1.5 | 530 | 77 |
| the same at e716573 | 504 / 956 / 956 | 461 | 1.05 | 0.9, 1.5 | 229 | 68 |

**High limits found a real fault.** Their carpet is half a million sums a second, and each look at it sorted them all twice, and the choice of protocols did so again. That held the replica's one thread,
so other floods waited too. Now like shares are added up first, the narrower targets are taken out once, and only pieces that can be on course are sorted. One look at such a carpet in the
detector's test rig went from 402 to 82 ms. The carpet is now the slowest flood, and with 54 floods it is also the 99th percentile. Other changes landed between the two rows.

## Against the baseline

[`baseline`](baseline.md) and e716573 in turn, at half the carrier with two shards each, for 30 s with seeds 100 and 101.

| | `baseline` | e716573 |
| --- | --- | --- |
| time to block | 566 / 1,448 / 2,269; 557 / 1,511 / 2,271 | 511 / 643 / 748; 507 / 620 / 662 |
| lag behind the ideal detector, p99 | 983; 1,032 | 97; 39 |
| five protocols and the carpet, longest | 1,808 and 2,269; 2,115 and 2,271 | 748 and 568; 626 and 599 |
| M records a CPU-second | 0.45; 0.44 | 0.81; 0.84 |
| cores of collectors, aggregators, controllers and enforcers, second run | 4.4, 4.9, 1.7, 2.6 | 4.1, 1.5, 0.8, 0.8 |
| a random window's breakdown, longest | 1,006; 1,175 | 40; 35 |
| MiB: largest collector, and the cluster with shared pages once | 45, 4,564; 46, 4,605 | 76, 3,995; 72, 3,280 |
| windows complete in time, of 21 | 13; 10 | 21; 21 |
| false blocks | 3; 0 | 0; 0 |

In the first run of e716573 the generator was once 109 ms late.

## Beside FastNetMon

`experiments/final_figures.py fastnetmon --rounds 3` ran Debian's FastNetMon Community 1.2.4 and the eight nodes of the smallest cluster of 14f3634 in turn, each on the same three cores.
The load is one collector's: 200,000 records a second, Zipf over one /11. **Other work kept the machine busy.** Neither lost a record. The figures are the least, the median and the most.

| | floodwall | FastNetMon |
| --- | --- | --- |
| IPFIX, M records a CPU-second | 1.27, 1.32, 1.34 | 0.43, 0.47, 0.56 |
| sFlow | 1.03, 1.08, 1.21 | 0.41, 0.42, 0.42 |
| memory, MiB | 247 to 259 | 2,283 |
| ms to the notify script, 16 floods at twice the limit | 512, 541, 582 | 849, 1,481, 2,297 |
| at ten times | 113, 154, 179 | 169, 971, 1,308 |
| at 2.1 times for two seconds | 502, 535, 554 | 770, 1,288, 2,074 |
| at 1.5 times for one second | 683, 713, 735 | none caught |

At the medians that is 2.8 and 2.6 times FastNetMon's records for each CPU-second, with three replicas. For the times, FastNetMon had `average_calculation_time = 1`, where its default is 5.

## What the other runs found

- **The flow-cache load had wrong counts,** 8 rows in a run at 0.03 of the carrier. A long record that reached behind a clock's fence was divided with its packets rounded down and its bytes exact, so
  a record of few packets put too few of them in some windows. It is now divided at a whole packet.
- **The counting lane's bytes** rose 2.7 times for four times the records of the untidy mix, and 3.0 times without floods. Those are single runs at an eighth of the carrier on a busy machine. In the first, the floods' fixed
  part made the background rise five times. In the second the generator fell behind.
