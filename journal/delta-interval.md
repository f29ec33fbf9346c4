# The time between deltas, and the number of shards

Figures are from `floodwall bench --preset carrier --seconds 19 --floods 300` on a 32-vCPU AMD EPYC virtual
machine that ran nothing else, though its host had other tenants. Each row is one run. In rows marked * the
generator fell behind. Runs that differed only in their floods differed by up to 20% in CPU.

## The problem

A record waits half a tick on average, and up to a whole one. But each tick costs a wake-up with cold caches,
and a message to every replica at about 30 µs whatever it holds ([transport.md](transport.md)). A longer tick
also sums more records into each entry, which saves the work of three replicas.

At first each collector ticked every 20 ms from its own start. A 50 ms slice was then split over three or four
deltas, and an aggregator was woken all the time. Ticks now fall 1 ms after multiples of the period in true
time. That change was not measured alone.

## Fixed against adaptive

The adaptive collector ticks every 50 ms, looks at its sums every 10 ms, and sends at once if a host has had a
twentieth of its limit since the last look. `experiments/adaptive-tick.patch` has all three variants.

| flood | tick | block p50, p99 (ms) | collectors (cores) | aggregators | cluster | bytes a record |
| --- | --- | --- | --- | --- | --- | --- |
| 2× | 25 ms * | 594, 1,275 | 6.8 | 10.8 | 18.1 | 4.13 |
| 2× | 25 ms, a leaner collector * | 535, 790 | 5.6 | 8.9 | 14.9 | 4.28 |
| 2× | 50 ms | 553, 798 | 5.4 | 7.2 | 13.1 | 3.94 |
| 2× | adaptive | 565, 856 | 6.9 | 7.7 | 15.0 | 4.27 |
| 10× | 25 ms * | 130, 315 | 6.2 | 8.3 | 14.9 | 4.15 |
| 10× | 50 ms * | 156, 327 | 5.4 | 7.8 | 13.6 | 3.95 |
| 10× | adaptive | 149, 310 | 6.4 | 7.0 | 13.9 | 4.28 |

With randomly sampled floods and 50 ms, the block came 53 ms (p50) and 261 ms (p99) after the truth crossed.

- **Adaptive lost.** A flood at ten times a limit of 100 records a second, over 60 collectors, brings each
  one record in 60 ms. No collector can tell that from background, so it has nothing to adapt to. Looking cost
  1 to 1.5 cores. A flood through a single router would gain; that was not measured.
- **50 ms won at this size.** It adds 18 to 26 ms to the median, and saves 9 to 28% of the CPU. The 99th
  percentile did not move, and aggregators that have less to do are further from falling behind.
- A cluster with at most 8 shards and 100 pairs of collector and shard keeps 25 ms, having few messages. That
  threshold is a judgement, not a measurement.

## Shards

With 50 ms ticks. The first row is from the earlier collector.

| shards | block p50, p99 (ms) | cores an aggregator | largest (MiB) | collectors (cores) | cluster | bytes a record |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 1,411, 1,842 | 1.00 | 1,159 | 5.0 | 11.2 | 3.86 |
| 4 * | 561, 828 | 0.67 | 361 | 4.9 | 13.5 | 4.01 |
| 6 * | 553, 805 | 0.44 | 229 | 5.1 | 13.5 | 4.11 |
| 8 * | 553, 796 | 0.35 | 182 | 5.3 | 14.2 | 4.19 |

The guess was that fewer shards would be cheaper, having fewer messages. But two were saturated, and that run
failed with one wrong answer, whose kind was not recorded. Six cost the same as four and leave over half of
each core free, so the benchmark makes one shard for each 2 M records a second.

The tail in these runs is 200 to 300 ms whatever the tick and the shards, so neither causes it. It was the
collector holding records ([detection.md](detection.md#wrong-guesses)). Aggregators have since become cheap enough
for a shard to take 4 M records a second.

## 25 against 50 ms again, with six shards

Alternately at `baseline`, 36 s and 400 floods a run, seeds 11 to 13.

| tick | block p50 (ms) | p99 | cores |
| --- | --- | --- | --- |
| 50 ms | 550, 549, 549 | 680, 636, 693 | 13.2, 13.9, 13.4 |
| 25 ms | 527, 527, 526 | 693, 648, 629 | 14.7, 15.5, 16.3 |

The shorter tick takes 23 ms off the median, leaves the 99th percentile within the noise, and costs 15% more CPU.

## All at once, or in turn

With all ticks at one moment, a flood's last record waits behind a whole tick's merging, some 20 ms. One run each,
three shards, 24 s and 300 floods, just after 0634e9c:

| tick | groups | block p50, p99 (ms) | collectors (cores) | aggregators | bytes a record |
| --- | --- | --- | --- | --- | --- |
| 50 ms | 1 | 545, 569 and 544, 569 | 5.2 and 5.2 | 4.5 and 4.3 | 3.89 |
| 50 ms | **4** | 531, 540 | 4.5 | 4.5 | 3.96 |
| 50 ms | 60 | 531, 556 | 4.7 | 5.2 | 3.97 |
| 75 ms | 60 | 541, 582 | 4.1 | 4.8 | 3.89 |

Four groups won on every count but bytes, since a tick that is not aligned splits a slice. Collectors got cheaper,
probably because they no longer all compete for one machine's cores at once. Why sixty groups have a longer tail
than four was not traced.

With high limits the same queue formed once a second, when every collector released what it had held: a p99 of
627 ms. Each now waits up to 400 ms more, by its own random amount.
