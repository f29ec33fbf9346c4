# The alarm lane

## The problem

In 0.3.0 one stream served counting and detection. The [test of chance](chance.md) needs a minute of a target's history with the squares of
its weights, and the windows' logs kept three seconds and no squares. The same logs made a long flow cost once for each second, let one collector's
clock clear every collector's evidence, and made every dense carpet wait for the slowest router anywhere. So detection got a lane of its own.

## The first design

A collector sends *signs*, a random draw of each target's traffic, and keeps two seconds of records. A replica pours the signs into leaky buckets.
When one overflows it asks the collectors to watch that target, and gets exact sums from two seconds back. Only exact sums prove.
What a rule already matches comes as totals by the half second. The buckets and the two seconds
later gave way to [signs by the time of their traffic](signs-by-time.md), which has the present design.

| decision | other option | why |
| --- | --- | --- |
| A watched subnet or row is sent host by host. | Sums for the wide target alone. | Its hosts must be told apart to choose the narrowest rule. From signs alone that choice is a matter of luck. |
| Of a router's two copies, the greater counts. | Wait for the preferred copy, and salvage long flows at a handover. | Either copy is a lower bound. Nothing waits, and the salvage went. |
| The collector's records are chained by subnet. | Scan them for each new watch. | Some watch starts at nearly every tick, which by calculation is 40 probes a record. |
| The Bloom filter is the watch. | Check a hit exactly. | The check was 5% of a collector, and a false hit only sends a true sum. |
| Rates of narrower targets are taken over the time that can have been seen. | Wait for the slowest exporter. | A carpet beside a router 350 ms late was detected in 0.39 to 0.41 s, against 1.6 s. |

## What was tried, in order

Each row is one run of `floodwall bench --preset carrier`. The first two are on an 8-core machine at a fifth and at 0.15 of the load, and the
rest on 32 cores, with hosts that differed in how busy they were. So they show what failed, and not small gains. Other changes landed in between.

| change | load | signs, sums a record | alarm bytes | watched | aggregators' cores | time to block, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 32 signs to a limit | 0.2 | | 4.5 | | 2.0 | 12.7 s |
| a sign for each 8,000 packets on busy rows | 0.15 | | 3.5 | | 2.0 | 667 ms |
| totals for blocked floods | 1 | 0.09, 0.22 | 3.5 | 14,100 | 7.7 | 14.9 s |
| the same | tidy | 0.10, 0.47 | 6.2 | 39,570 | 10.2 | most missed |
| 96 signs to a limit, more where it is cheap, watches kept by the target's own seconds | 1 | 0.09, 0.19 | 2.9 | 18,470 | 5.2 | most missed |
| a backlog's signs judged by their own seconds; jemalloc | 1 | 0.17, 0.09 | 2.6 | 2,592 | 6.8 | 7.8 s |
| the same | 0.5 | 0.18, 0.02 | 1.9 | 656 | 3.2 | 818 ms |
| the same | tidy | 0.40, 0.03 | 3.7 | 1,016 | 8.0 | 582 ms |
| buckets that fit the caches | 0.5 | 0.19, 0.02 | 1.9 | 644 | 3.0 | 604 ms |
| the same with one arena | 1 | 0.17, 0.06 | 2.3 | 3,541 | 7.1 | 1,033 ms |
| the same with huge pages too | 0.5; 1 | | | | 2.6; 7.0 | 611; 917 ms |

Huge pages gave the cluster 7% at half the load and 1% at the whole, for a third more memory there, and are off.

## Wrong guesses

- **That few targets are warm.** Thirty-two signs to a limit can only tell a burst from traffic under a quarter of the limit. An operator gives the busiest
  hosts rows of their own, at half their limits, and under Zipf those carry half of all records. Thinning then sent nearly everything, and signs too.
  A hundred signs to a limit cost twice the signs and a tenth of the sums.
- **That an exact sum costs 40 ns.** It cost 240 to 460 in a replica. Hundreds of processes share the caches, so each tick starts cold, and a sum touches about
  ten lines. The profiles had nearly every sample on a load from a table. The prototype's 20 ns comes from dense rings, and no promise about classes or copies.
- **That arrival is a fair clock for warmth.** Collectors release their first seconds all at once, and a starved replica reads in lumps. Both overflowed every busy
  target's bucket, the watches starved the machine further, and the lumps kept the watches alive. Backlogs now have buckets by the second of sending, and a watch
  lasts 1.5 s unless the target's own seconds are warm.
- **That the allocator was noise.** glibc's `_int_malloc` was 8 to 19% of a starved aggregator. Unstarved, jemalloc changed the cluster from 4.59 cores to 4.42.
- **That a subnet is judged after its hosts.** A backlog brings a host's whole flood at once, and the subnet could be first on the agenda. Three of 4,800
  simulator seeds got an over-wide rule. A wide target now proves each heavy host for itself before it counts that traffic.

## The price of thinning, as it first was

A burst is missed if its signs never overflow the bucket. For a prompt burst of 1.5 times the limit that is 5.2 standard deviations away. But a burst that
arrives in parts, from exporters that are seconds apart, fills the bucket only with each part. Under 200,000 signs and sums a second each counts up to
eight times, so a small network watches everything above a tenth of its limit. A busier shard counts each double while any exporter is steadily over
600 ms late, which finds a burst that comes in halves. One second's burst can still be missed there if under half of it is in the first part to arrive,
and the rest is not provable by itself. The contract asks for that burst too, and only the whole lane gives it. Lasting floods are not affected.

## Whole against thinned

`experiments/whole-alarm-lane.patch` makes every replica watch everything. Blocked floods still go as totals. This is one run each, in turn, of
`--preset carrier --scale 0.25 --seconds 20 --seed 81` on 32 cores. Every answer was right in both.

| | whole | thinned |
| --- | --- | --- |
| time to block, p50 / p99 / longest (ms) | 527 / 677 / 832 | 514 / 624 / 660 |
| lag behind the ideal detector, p99 | 162 | 39 |
| alarm bytes, signs and sums a record | 6.9, 0, 0.61 | 2.0, 0.20, 0.02 |
| three aggregators' cores; the largest one's memory | 3.2; 1,037 MiB | 1.1; 190 MiB |
| M records a CPU-second, whole cluster | 0.47 | 0.79 |

The thinned lane stays. The comparison is unfair to the whole one, whose sums go through logs that were designed for few targets. A whole lane on
dense rings was not built, and the tidy load suggests that it should be: there 0.3.0, which is such a lane, takes 0.7 of this version's CPU.

## What was left

The tidy load was slower than in 0.3.0, starved replicas blocked up to 8.6 s late, and adding up windows took half of a replica. [Signs by time](signs-by-time.md)
and [the counting lane](counting-lane.md) say what became of these.
