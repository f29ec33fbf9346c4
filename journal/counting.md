# The collector's cost for each record

This describes 0.3.0, and its experiments build at commit 7cafafa. [counting-lane.md](counting-lane.md) says what has taken its place.

Whole-cluster figures are from the benchmark's carrier preset on a 32-vCPU AMD EPYC virtual machine that ran
nothing else, one run each. Shares are from `perf` on three of its 60 collectors, on a like machine with a load
average of 150 to 300.

## The problem

Sixty collectors took 6.7 cores, 560 ns a record, and 65 to 71 MiB each. Decoding alone takes 20 ns in a loop.
The difference is that a collector sleeps between ticks and wakes with cold caches. So the work was to touch
fewer cache lines, and to wait for them together.

## The counting structure

`cargo run --release -p sketch-experiments -- counting` sums a tick's records by host, with 60 collectors taking
turns on one core. Blocks need their entries in order of address, so each way ends sorted.

| way | ns a record |
| --- | --- |
| **radix sort** | 12.9 |
| comparison sort | 20.4 |
| hash table, then sort | 45.3 |
| dense index, then sort | 64.2 |

A table pays a miss for each record. A sort streams, and has nothing for a spray to fill.

## The receive path

The socket is emptied at each tick by `recvmmsg`, 32 datagrams a call, and is not watched in between
(`crates/collect/collector/src/udp.rs`). Other ways lost ([receive-path.md](receive-path.md)). The kernel, sending included, is now 31% of a
collector's time with IPFIX and 44% with sFlow, in runs where the generator was starved.

## What changed

| part | before | now |
| --- | --- | --- |
| a record in a tick | an 8-byte key and a 32-byte tally | the 8-byte key holds its amounts |
| the sort | four or five passes | only the bits that differ: two passes, three at most |
| sums | all of a tick's, 56 bytes each | passed on 64 at a time |
| the owner and shard | five arrays | one cache line, found by walking in order |
| a held entry | 56 bytes | 32; a row of one host holds only what is a quarter of its leeway |
| a record kept for evidence | 48 bytes | 21, of which 4 are read again |
| duplicate datagrams | a hash table, 4% of the time | a log by sequence number; only stragglers are hashed |

| commit | tick | collectors (cores) | largest (MiB) |
| --- | --- | --- | --- |
| before | 20 ms, not aligned | 6.7 | 65 to 71 |
| c332930, smaller structures | 25 ms | 6.8, 6.2 | 58 to 61 |
| 096f59d, overlapped misses and the log | 25 ms | 5.6 | 53 |
| 759da25 | 50 ms ([delta-interval.md](delta-interval.md)) | 4.9 | 55 |

- **A wrong guess: that fewer lines would be enough.** With the route in one line, its lookup still took 10% of
  the time, half of it on one load. The loop was too long for the processor to reach the next miss. A loop that
  only reads each line first, and the same for the hold, brought a gain where the smaller structures had not.
- Vector instructions are only those that the compiler chooses, as for the search within a leaf. The time is in
  misses and in the kernel, so none were written by hand.
- Holding less costs bytes: 4.13 a record became 4.28 at 25 ms.

## What is missed

| measure | aim | measured |
| --- | --- | --- |
| 60 collectors, IPFIX | 2.5 cores | 4.9 with four shards, 5.1 with six |
| the same, sFlow | | 7.9 with six shards |
| memory | 64 MiB, better 48 | 50 to 56 MiB; 78 MiB when overloaded |
| deltas | 4 bytes a record | 4.01 with four shards, 4.11 with six |
| deltas, limits worth 10,000 records a second | 1 byte | 2.35, with 7.1 cores of collectors and 3.6 of aggregators |
| one collector without loss | 10 M records a second, and on to four cores | under 4 M, on one core |

- What is left is flat. Placing and queueing a record is 8%, decoding 8%, routing and holding 9% and writing 3%.
- With high limits nearly every entry goes through the gate and the hold, which are then about 35% of the time.
  Two likely causes of the bytes are untested: an IPv6 row's leeway is split evenly over all its /48s, and
  each subnet's counters are sent for each class.
- One collector was offered 4 M and 6 M records a second. It dropped datagrams in both runs and marked every
  window partial. Lower rates were not searched. It has since been spread over several cores
  ([receive-path.md](receive-path.md)).
