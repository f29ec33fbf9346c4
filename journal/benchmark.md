# A benchmark on the carrier's real traffic

The headline figures of 0.3.0, a p99 of 545 ms and 1.2 M records a CPU-second, came from tidy traffic: one format, one
sampling rate, true clocks, and evenly paced floods of one protocol on idle hosts. A block counted from its first filter,
whatever that filter matched. No carrier has such traffic, so the figures said little about one.

## What the load is now

`scenarios/carrier.toml` follows the brief. Where the brief leaves a choice, these were made:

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
