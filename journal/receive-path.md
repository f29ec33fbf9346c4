# Receiving, and a collector on several cores

Figures are from 32-vCPU AMD EPYC virtual machines. "Quiet" means that the machine ran nothing else, though its
host did: the same build there cost 72 to 82 ms a second in three runs. "Busy" means a load average of 30 to 80.

## How to take datagrams from the kernel

A collector needs each datagram's source, the kernel's time of arrival and the count of drops. It does not need
the datagram before its next tick.

`experiments/receive` does nothing but receive 200,000 records a second on loopback and touch each cache line.
These are microseconds of the receiver's CPU time for each datagram, the least and most of six runs (three of
IPFIX, three of sFlow) on a busy machine.

| way | µs |
| --- | --- |
| sleep in `recvmmsg` until one comes, one a call | 2.6 to 7.0 |
| the same, up to 32 a call | 3.1 to 6.6 |
| empty the socket every 25 ms, one a call | 1.1 to 1.8 |
| the same, 8 a call | 1.0 to 1.6 |
| **the same, 32 a call** | 1.0 to 1.6 |
| the same, 128 a call | 0.9 to 1.7 |
| 32 a call, without timestamps | 0.9 to 1.5 |
| io_uring: one multishot `recvmsg`, deferred work, taken every 25 ms | 1.6 to 2.4 |

- **Not waking is the gain; batching is not.** At this rate a wake-up finds a few datagrams, so a large batch
  that waits for the first costs the same as none. Napping is four times cheaper at any batch size.
- io_uring lost all six rounds to the 32. It does the same work for each datagram, and saves only system calls,
  which batching had already made few. Its 1,024 buffers are also cold, where 32 are reused.
- Timestamps cost too little to tell from the noise.
- Packet rings and XDP were not built. They need privileges, and leave IP fragments to the reader.

That leaves 40 to 60 ns for each IPFIX record, and 140 to 230 for each sFlow sample.

## Several cores

One core took about 4 M records a second. Under that load the sketch was a third of the time, the kernel a
sixth, decoding and placing a quarter, and sightings a sixth once rules covered a quarter of the records.

| option | for | against |
| --- | --- | --- |
| a socket and a whole collector for each core (`SO_REUSEPORT`) | Everything scales. | One large router stays on one core. Clocks and templates cannot move between threads, so the split must be there at a light load too. A second process can bind the port by mistake. |
| spare batches to any free thread, with nothing held back | No rule about who holds what. | With high limits, all three replicas get several times the entries. |
| **a pipeline: receive, decode, count by subnet** | Starts and stops with the load. One router spreads. Windows close in one place. | Decoding stays on one thread, and each record crosses between cores twice. |

Only the third was built, so this choice rests on those reasons and not on a measurement.

Two things could have given wrong answers.

- Each sketcher may hold back the collector's whole leeway. So workers split the subnets, and counters that
  take over hold nothing for the windows that the old ones saw (`dealer.rs`).
- The first design gave each worker its own sightings. But a replica takes an exporter's peak share of a flood
  from a single sighting. A prefix's second in three parts would have shown a third of it, and a rule could
  have ended early while that exporter was silent. Found by reading the receiver. There is one set of tallies.

What a collector read while it was offered far more, in three runs on a quiet machine
(`experiments/collector_load.py`, eight senders, M records a second):

| cores | offered | before | now | cores used |
| --- | --- | --- | --- | --- |
| 1 | 15 | 3.6, 3.7, 4.2 | 4.0, 4.3, 4.2 | 1.0 |
| 2 | 24 | | 5.9, 5.0, 6.6 | 1.7 |
| 4 | 30 | | 8.0, 6.1, 9.3 | 2.3 to 2.5 |

In the last row, windows were partial and a flood at ten times the limit was blocked in 451 to 588 ms.

What was lost at fixed rates, over four seconds from the first datagram, in three more runs. In the last two the
host kept the machine's cores waiting, for up to 37 s in all.

| cores | M records a second | lost (%) |
| --- | --- | --- |
| 1, before | 3; 4 | 0, 0, 0.5; 0, 0, 26 |
| 1 | 3; 4 | 0, 0, 0; 0, 5, 20 |
| 2 | 5; 6 | 0, 28, 0; 5, 13, 18 |
| 4 | 6; 8; 10 | 1, 0, 4; 14, 20, 2; 42, 31, 20 |
| 2, shared with the other seven nodes | 4; 5 | 0, 4, 8; 5, 27, 22 |
| 2, `nfcapd` discarding its output | 3; 4 | 0, 0, 0; 0, 0.7, 10 |

**The goal of 10 M on two cores, and near linear to four, is missed.** The decoding thread is the limit. It takes
about 100 ns a record, of which placing and dealing are a third, reading fields a sixth, and the first touch of
bytes that another core wrote a tenth. Crossing cores also raises the total, from about 240 ns a record to 320. Going further
means decoding on several threads, and so the first option after all.

Gathering 64 samples before copying them into a worker's batch was meant to overlap the misses on lines that the
worker last held. Dealing and copying together came to 13% of the samples against 10 to 11% without (two runs
each, busy), so it was dropped.

## The cost at 200,000 records a second

The smallest cluster, in milliseconds of CPU a second. Three alternating runs on a quiet machine, median first.

| | da51eac | 5ea79e5 |
| --- | --- | --- |
| collector, IPFIX | 80 (76 to 93) | 79 (72 to 82) |
| collector, sFlow | 129 (118 to 130) | 121 (118 to 121) |
| three aggregators, IPFIX | 61 (57 to 66) | 54 (49 to 56) |
| three controllers | 22 (19 to 22) | 21 (19 to 21) |
| M records a CPU-second, IPFIX | 1.22 (1.10 to 1.31) | 1.30 (1.25 to 1.43) |
| the same, sFlow | 0.95 (0.94 to 1.00) | 1.03 (0.99 to 1.04) |

**The goals, 200 ns a record for a collector and 2.7 M and 2.1 M for the cluster, are missed.** Only the
aggregators' change is clearly outside the noise. They woke 40 times a second for a timer that each delta made
needless.

With the carrier's limits, four collectors took 0.30, 0.33 and 0.39 cores before and 0.32, 0.48 and 0.44 after, in
the runs above. The other nodes rose alike (collectors were 29 to 33% of the cluster in all six), so that shows
the host and no gain. The largest collector went from 43 to 45 MiB to 36 or 37 in those runs of 24 s.

With the high limits, the gate and the hold are 30% of a collector, the kernel about 20%, placing 10% and
decoding 8%. With almost no traffic the cluster still costs 46 to 73 ms a second (busy). Each wake-up takes 50 to
100 µs, of which a fifth is the switch itself, and no function of ours has over 3%.

| tried | result | kept |
| --- | --- | --- |
| decoding a set a field at a time, and sFlow samples in place | within the noise of the whole collector | yes: one reader now serves every template |
| fat LTO with one code unit, for less cold code | collector 75 (74 to 82) against 79 | no: a much longer build |
| huge pages for the heap (`glibc.malloc.hugetlb=1`) | 80 (74 to 81), and 3 MiB more | no |
| one thread for each controller, not four | 61 wake-ups a second, not 100; 15 and 17 ms against 18 and 21 (busy) | no: the API would share it with blocks |

A wrong guess: that decoding was slow for cold caches. It takes 22 ns a record in a collector that never sleeps
and 24 in one that does. It is instructions, on cores that other tenants share.

Records with equal times are now placed together, which is every sample of an sFlow datagram. That and the
[new hold](sketch.md#the-hold-again) came after the figures above. [Performance](../docs/performance.md) has the present ones.

## Memory

A collector with a carrier's share of the load and 10,735 prefixes, by heaptrack after 50 s:

| what | MB allocated |
| --- | --- |
| a second of records, for sightings | 6.9 |
| traffic held back | 6.7 |
| datagrams remembered, against duplicates | 6.0 |
| the plan and its routes | 3.0 |
| receive buffers, mostly untouched | 2.1 |

Its start needs 13 MB more for a moment, for records held while clocks settle and sources that are kept apart.
Those are now sketched in pieces, and free pages go back every ten seconds. Private memory fell from 29 MiB to 23
after 25 s, but only from 30 to 26 after 75 s, and over that long the peak hardly moved. Remembering fewer datagrams would save
3 MB and let late copies through sooner; that was not done.

Another 16 MiB of each node's resident size is the program's code, which a machine holds once. The benchmark adds
up resident sizes, so it counts that for every node, as if each had its own machine.

### The peak

A collector's peak was not its steady state but the records that wait for a clock: 18 to 22 MiB at its start, and again whenever
a starved sender puts an IPFIX clock in doubt. With 122,000 prefixes, each of its two sketchers also built 6 MiB of routes.

Three collectors with a carrier's share each, limits too low for anything to be held back, and 1,000 floods, on a busy machine.
These are the largest collector's MiB in one run of 70 s each, of which 16 are code.

| | 11,104 prefixes | 122,000 |
| --- | --- | --- |
| before | 47 | 87 |
| waiting records packed from 96 bytes to 32 or less, and one table of routes | 39 | 69 |
| leeways worked out only once something may be held back | not run | 60 |

Packing and unpacking take 120 ns a record, where a copy took 55. Only records that wait pay that, so at most 33 ms at a time.

At 4 M records a second the peak is still about 140 MiB. Its heap then has 47 MB for traffic held back by
four counters, 33 for workers' batches, 17 for reading ahead, and 6 each for duplicates, sightings and sorting.

| option | why not |
| --- | --- |
| keep only 16 empty batches | Built and dropped. The batches are all full at once when a clock settles, so the peak stays. |
| five short generations of remembered datagrams, in place of two long ones | On paper 2 MiB, for four look-ups a datagram and not one. |
| drop the code's pages after the start | It lowers the figure and frees nothing. |

The same profiles showed 8% of a collector's time in copying and freeing the rule set. The three controllers' mirrors shared one,
so each change copied it. Each now has its own. Collectors took 0.16 cores against 0.17 in the runs above, which is within their
noise, and the copying is gone from the profile. Of what is left the kernel has 29%, and no function over 8%.

## What the smaller collector costs at its highest rates

Alternately, four runs each, over four seconds from the first datagram. Between the two builds, the records that wait for a clock were
packed, among other changes.

| cores, M records a second | lost at 879c72b (%) | at 3800d7b | MiB, before and after |
| --- | --- | --- | --- |
| 1, 4 | 1.5, 0, 0.3, 1.7 | 1.7, 0.4, 0.4, 1.1 | 102, 74 |
| 2, 5 | 1.8, 0.9, 0, 0 | 1.1, 4.6, 4.9, 9.8 | 154, 132 |
| 4, 6 | 0.1, 7.8, 0, 1.9 | 6.5, 9.1, 19.9, 5.2 | 175, 145 |

So the highest rate without loss has fallen. Packing runs on the decoding thread, which is the limit there, so it is the likely cause; that
was not isolated. It stays for now: those rates are 25 times a collector's share of the carrier, and the memory is saved on all sixty.

## The receiving half on the untidy mix

With both lanes new, a collector's profile on the carrier's mix was flat. The shares below are of its samples under `perf`,
one run each, on a machine that other work kept busy. The lanes were changing meanwhile, so they show where time went and
are no comparison of speed.

| part | before | after | what changed |
| --- | --- | --- | --- |
| attribution: the queue and the tallies | 11%, and most of 2.7% in B-trees | 7% | A filter and a pass with no branch find the hits. A tally appends a thinned sample and sorts it once, where it searched three cold lists for each record. |
| decoding | 7.3% | 6.5% | One pass and one look-up for a datagram, where there were a dozen passes and seven look-ups. |
| the kernel | 19% | 23 to 29% | Nothing. It is one `recvmmsg` for 32 datagrams, and about 110 wake-ups a second. |

Twice a structure was built on the stack and then copied, and the processor stalled on it: 8% of a saturated collector for
the staged sample, and 1% for a flow's times. Both are now written in place. On the flow-cache load, the table of long
flows' ends took 4.8% in cache misses, so a datagram's buckets are now loaded together. That gain was not measured.

The collector as a whole is no cheaper than 0.3.0's. With `bench --preset carrier --scale 0.15 --seconds 30` on eight cores:

| | collectors, M records a CPU-second | largest collector, MiB | cluster, M records a CPU-second |
| --- | --- | --- | --- |
| 0.3.0 | 1.7, 1.6, 1.8 | 38 | 0.50, 0.48, 0.54 |
| 33fd4d2 | 1.6, 1.6 | 65, 63 | 0.62, 0.64 |
| f71d3b3 | 1.9, 1.7 | 66, 65 | 0.77, 0.71 |

Old and new ran in turn. Six more runs ended without figures: one on a port that was in use, and five for reasons not recorded. The collector
took over work from three replicas: the alarm lane is a fifth of its time, and keeps two seconds of records, about 11 MiB. Attribution
keeps one second, about 7 MiB. Having the allocator return freed pages at once gave 58 MiB, for a fifth more processor time in
one run.

Attributions have since [moved into the alarm lane](lanes-of-a-collector.md), which removed their queue. Not tried: sleeping through the replicas' messages between ticks, which would bias the measuring of true time.

## The lanes on threads of their own

The counting workers went with the old sketcher. In their place, samples are staged and each lane goes through them in its
own loop. When the socket is behind, two scoped threads run those loops on the last 5 ms of samples while the next are decoded.
There is no pool and no second code path, and the lanes' results do not depend on it. The read-ahead queue grew from 16 to 64 MiB,
since sketching a second of 4 M records outlasted the smaller one.

`experiments/collector_rates.sh`, IPFIX, four cores, 6 s from the first datagram, three runs on a quiet machine, in % lost:

| M records a second | 0.3.0 | 7ba7176 | `nfcapd`, discarding its output |
| --- | --- | --- | --- |
| 5 | 0.8, 3.4, 0 | 1.5, 0, 0 | 1.0, 2.6, 3.2, 4.9, 0.3, 1.7 |
| 7 | | 6.8, 5.5, 6.9 | 26, 22, 24 |
| 10 | | 26, 24, 26 | 51, 46, 53 |

So it takes about 7.5 M a second at most, against `nfcapd`'s 5.1, in 300 to 330 MiB. On a smaller machine it lost 0.3, 0 and 0% at
4.5 M. In the one run that was traced, most of the loss came in the first two seconds, while a new router's records are held and kept
apart. Twice `nfcapd`'s rate is missed: only two of the four cores are busy, because decoding and the sketching of each second
share one thread.

## Where the rest of a collector's time and memory go

The aim was 280 ns a record, from 615. **It was missed, and no change below moved the total beyond the noise.** At the whole carrier on a quiet machine a collector took 695 ns under
`perf` (9fdb020). The profile is flat. These shares are from a tenth of the carrier, on a busy machine, by the innermost line of our own code.

| part | share | what limits it |
| --- | --- | --- |
| the kernel | 26 to 27% | About 2 µs for each of 10,000 datagrams a second, in copying and in first touches of its own buffers. |
| the alarm lane's forwarder | 20% | See [the alarm lane](alarm-lane.md). |
| clocks, sequences, duplicates and finding the stream | 14% | Some twenty steps for each datagram, none over 1.2%. |
| attributions | 9%, then 7% | Cache misses in the sums. |
| decoding | about 8% | 340 instructions for an sFlow sample, and about 150 for a flow (callgrind). |
| the counting sketch | 6% | |

A wrong guess: that messages from other nodes woke a collector between its ticks. With 400 floods and two shards it woke 51 times a second for timers and 11 for messages, so
sleeping through them was not built.

### Attributions

Every collector described every ruled target in every second: three sorted lists, sent to three replicas, merged there, and passed to the controllers. A rule's record takes one
description, once, and a replica keeps only each exporter's peak. So a target is now described in its first four seconds and in one of eight after, and otherwise only the exporters that have
passed their peaks are named. Their volumes are still exact in every second, since a withdrawal rests on them. Sampling them too was rejected, because a flood could move to another router
unseen. At a tenth of the carrier the counting lane went from 0.93 bytes a record to 0.81, with other changes to the sketch in between.

### Memory

By heaptrack, at 200,000 records a second, the heap's peak was 50 MB. Resident size adds 18 MiB of code, which a machine holds once.

| what | MB |
| --- | --- |
| records kept for the alarm lane's backfill | 14.8 |
| the sketch's logs and buffers | 14.6 |
| attributions | 10.2 |
| remembered datagrams | 2.3 |
| long flows' ends, since halved | 2.1 |

The largest collector of the whole carrier then had 77 MiB resident, so **the goal of 64 is missed** unless the shared code is left out. Returning freed pages after one second, and not ten, gave
61 MiB against 63 in one pair of runs. Returning them at once gave 66 against 73, for three times the page faults. Neither was kept.

### Loss in the first seconds

A new IPFIX router's records are held until its clock ticks. When the room for them ran out they were let go, and holding began again, so every record was copied. Now such a stream is not held for a
second, and the queue that is read ahead holds 128 MiB. The two went in together. IPFIX on four cores of a quiet machine, 6 s from the first datagram, in % lost:

| M records a second | before (9fdb020) | after |
| --- | --- | --- |
| 5, about `nfcapd`'s best | 5.6, 1.2, 0, 0.14 | 0, 0, 0.09, 0, 0 |

The collector then peaks at about 400 MiB. At 8 M a second, the length of a round beside the lanes mattered most.

| round | lost (%) |
| --- | --- |
| 5 ms | 26, 29 |
| 5 ms, without decoding on while a lane is busy | 18, 30 |
| **1.5 ms** | 7, 19, and none in the last second |
| 0.6 ms | 34, 17 |

Decoding on while a lane sketches showed no gain at 5 ms. It stays, because the 1.5 ms round was measured with it. Twice `nfcapd`'s rate is still missed: one thread decodes, at about 130 ns a record.

The decoding thread has since been relieved in two ways: [a steady stream's datagram costs less](steady-datagrams.md), and packing has
[a thread of its own](a-line-of-stages.md), in a line that has replaced these rounds.
