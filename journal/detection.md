# Judging two million hosts over a sliding second

## The problem

Any one-second span of any host, subnet or row may cross its limit, records arrive late, and the answer is wanted
within milliseconds. A ring of 40 slices for each of 2 M hosts, in two units and 16 classes, is 20 GB a replica.

## Options

| option | why not |
| --- | --- |
| A ring for every host | The memory above, and a sweep to expire it. |
| Fixed seconds | A burst at 1.5 times the limit splits into 0.75 and 0.75. |
| Coarse counters, then a ring once a host is warm | What came before the promotion has no slices. It is either lost, which delays the block, or guessed, which can be wrong. Subnets cannot see their cold hosts either, and need to (below). |
| **Logs and rooms** | Chosen. |

Only the last was built; the others fail on paper.

Merging appends each entry to a log, and takes its weight off the *room* that the host, the subnet and
the row have left. When a room runs out, the logs are read and the target is judged exactly, which also gives the
true room. A verdict is a pure function of the logs, so late records, failover and rule changes need no special
case. The rooms can only be wrong about when to look, and a randomised test compares them with brute force.

## Not blocking too widely

The obvious rule, "a subnet less its hosts that are over their limits", blocks the subnet first. With background
at 0.98 of a subnet's limit, a host flood lifts the subnet in 140 ms and needs 710 ms to cross its own limit.

Waiting a second before any wide block would be safe, and would put subnet floods past the one-second promise.
Instead the recent traffic of hosts that are on course to cross is set aside. In the tests, a flood over a whole
/24 is then proved within 600 ms, and one over 30 hosts at two thirds of their limits within a second.

The first version chose its bar by whether exporters had reported the *judged* second. A host with half its flood
700 ms late then looked too slow in the *next* second, was cleared, and its subnet was blocked. The bar now
follows how far behind exporters are at the moment of judging.

Classes had the same trap. At the crossing, the largest class is often the innocent one, so they are ranked by
their rise over the second before. Projecting a class's rate forward, to cover a second vector sooner, was
rejected: an exporter that stamps a whole batch with one time makes any class look ten times too fast.

## What the first version cost

The design was estimated at 35 ns an entry, and measured at about 450 at the carrier load. It is bound by memory.
An entry touches the owners' table, a hash bucket, its cell, the log's tail and a room. Twelve replicas and sixty
collectors share one last-level cache, so nearly all of those miss.

Carrier load for 26 s on a 32-core virtual machine, `floodwall bench --preset carrier --seconds 26 --floods 200`:

| commit | change | aggregators' cores | time to block, p99 |
| --- | --- | --- | --- |
| 3d17d40 | one entry at a time | 11.9, 11.9, 11.8 (saturated) | 8.1 and 11.0 s, floods missed |
| 92db171 | short passes that overlap the misses; an index by /24 | 9.6, 10.0, 8.4 (the last with huge pages) | 723 and 726 ms |
| e6c237f | blocks appended a part of the address space at a time; rooms carried across seconds; replicas compact in turn | 9.2, 10.0, 9.5 (the last two on a contended host) | 599 and 613 ms |

The last step was meant to cut the misses sixfold, and did not measurably cut CPU at all: a tick brings only
about ten entries for each subnet, and the cache is cold again by the next. It did remove the stall at the top of
each second, when every cell used to be judged at once.

The same 92db171 that passed for 26 s collapsed in a two-minute run on a host that gave it too little CPU: 893 of
1,000 floods missed, and 30 GiB in use. At 0.8 of a core, a replica has no margin.

A spray over an IPv6 /32 was the other surprise. Each of its 65,536 light subnets was looked up across four
seconds at every judgement and reading, which froze all three replicas for seconds. Light subnets are now passed
through in one sweep.

## One log for a window

At 1e34a55 the aggregators still took 8.2 to 8.9 cores. Of a replica's time, 39% was appending to the subnets' logs
and taking rooms, 13% finding owners, 13% summaries with their allocations, and 9% judging targets that were innocent.

A small program timed the memory of this kind of machine, with 16,384 reads:

| read | ns |
| --- | --- |
| each waits for the last, within 1 MiB that was just read | 39 |
| the same after sleeping for 50 ms | 118 |
| the same over 64 MiB | 287 |
| independent, within 1 MiB and over 64 MiB | 11 and 30 |
| the next line | 4 |
| first touch of a page | 2,851 |

So nothing stays cached from one tick to the next, and the cost is the number of scattered lines that an entry
touches. A list for each subnet is the worst case: 67,000 tails, each on its own page.

| option | verdict |
| --- | --- |
| Keep the blocks as they came, and search them when a target must be judged | Some 2,400 blocks to search for each judgement, or about 1 ms. A thousand floods in one second would queue. Not built. |
| One array, with each subnet's entries linked | Adding is cheap, but reading is a chain of dependent misses, and floods are read several times a second. |
| **The same, sorted into runs now and then** | Chosen. Only the newest few entries of a subnet are linked. A run never changes, so another thread can summarise it. |
| A third replica that only stores blocks | A third off, but it would have to copy every summary, and a failure would cost time. Not built. |

Three more changes went with it.

- **Rooms regain what the second before took.** A room only shrank, so an innocent host at 0.36 of its limit was judged
  every two seconds. Now each keeps that part as a credit for the next second.
- **Quarters.** Subnets, rows and hosts with their own row also sum their load by quarters of a second. Five quarters
  bound any span, so even traffic under 0.8 of a limit is never judged. Judging fell from 9% to under 1%.
- **Cells in order of address.** Each second takes over the last one's cells, sorted, so a block walks through them.

Carrier load for 26 s, 300 floods, alternately, with the same generator:

| build | shards | block p50, p99 (ms) | aggregators (cores) | cluster |
| --- | --- | --- | --- | --- |
| 1e34a55 | 6 | 553, 672; 553, 678; 552, 659 | 8.2, 8.3, 8.9 | 14.2, 14.3, 14.9 |
| one log, as in 0634e9c | 6 | 539, 563 | 5.3 | 11.2 |
| | 3 | 544, 568 | 4.1 | 9.6 |
| | 2 | 551, 682 | 4.4 | 9.6 |

Fewer shards are cheaper until a replica nears a whole core, so the benchmark now has one for each 4 M records a second.

Summaries were most of the memory: 5.8 MB for each second of the carrier, kept for three minutes on three replicas.
Naming a host once and dividing out the sampling rate made that 2.7 MB.

### Wrong guesses

- **That summaries on the detection thread caused the tail.** Slow blocks came every 5 s, in step with the
  benchmark's audits. Moving summaries to another thread left the tail where it was: 613 ms in a smaller run. The
  slow floods' delays all stopped near 110 ms, which is no queue. Near an audited window's edge the benchmark gives
  100 ms of flows one end time, and the collector took that for a possible clock step and held the records
  ([router-clocks.md](router-clocks.md)). The 99th percentile above fell with that fix, not with this design.
- **That an entry would now cost 45 ns.** It costs about 90 in one process, and about 180 in a cluster on one
  machine, where even decoding takes twice as long.
- **That the allocator or the page size mattered.** Two runs each at ae7eb69:

  | | cluster (cores) | memory (MiB) |
  | --- | --- | --- |
  | glibc | 9.9, 9.2 | 6,700, 6,536 |
  | glibc with huge pages | 9.1, 9.8 | 6,879, 6,864 |
  | mimalloc | 10.1, 9.0 | 7,997, 8,194 |
  | mimalloc without huge pages | 9.2, 8.9 | 6,621, 6,648 |

  Compiling for x86-64-v3 changed nothing either.

### What was left

| part | share of a replica's time |
| --- | --- |
| finding the cell, and taking its rooms | 43%, over half of it waiting for memory |
| decoding blocks | 11% |
| finding owners | 8% |
| sorting runs, and copying | 10% |
| summaries and their allocations | 10% |
| the kernel | 6% |

An entry still touches four to six lines: the owners' leaf, two of the index, its cell, a host's room and its row.
Those of one shard take about 4 MiB, and a core's own cache has one. No single part is worth more than a tenth.

## Prefetching, and shelves

The loops that read each line ahead still stood waiting for it. A small program added 8 ns of arithmetic to each of
15,000 sorted, scattered writes after a sleep:

| working set | reading ahead in a loop of its own (ns) | a prefetch inside the working loop |
| --- | --- | --- |
| 256 KiB | 13 to 18 | 9 to 11 |
| 1 MiB | 18 to 22 | 10 to 14 |
| 4 MiB | 20 to 21 | 12 to 19 |

So each step of merging now prefetches for the next, and no loop is there only to wait. Branches that fell at random,
such as whether a host has a row of its own, became arithmetic.

Finding the owner was the other large part, and 23% of a replica at ten times the carrier. Merging in one process, in ns
a record on a busy machine, one run each:

| finding an IPv4 owner | merging |
| --- | --- |
| 1838fcc: walking a short array to a leaf | 56 to 73 |
| the same, with prefetching | 43 |
| four binary searches in step | 38 |
| **three tables and one vector comparison** (`ranges/v4.rs`) | 40 to 45, on a busier machine. Its share of the samples was 3.5% against 4.2%. |
| the collector sends the row's number | Not built. It would save most, but a replica that has missed a reload could not read such a block, and would miss its floods. |

The tables were chosen because they do not search, so their cost does not grow with the number of rows or the gaps in a
block. IPv6 still searches.

The log's links and its large runs went too. 256 neighbouring cells share a *shelf*, and entries go to its end.

| reading a cell | result |
| --- | --- |
| search a byte for each entry of its shelf (2e391d8) | Cheapest to add to, and it passed the benchmark. But the black-box soak keeps 1,600 rules in force. Two shards reached a whole core there and stayed at it for 440 s, where the build before had recovered. |
| **sort each 2,048 entries of a shelf into a run** | About 3 ns a record dearer to add to. Only the newest entries are searched. |

The first had been reasoned about for a few hundred reads a second. A flood that is still exported is judged every 150 ms,
each judgement reads its cell six times, and a window that is being mended had every rule read again at each tick. That the
search was the cause of the soak's failure was inferred from profiles, since a smaller load did not reproduce it. It was at most a
part. With sorted runs, one of two half-hour soaks on four shards stayed overloaded again, and they had 77% and 90% of their windows
complete, where 15e1536 had 93%. The merging here, the [shorter stretches](overload.md) and the new catch-up all came in between, and
which of them is to blame is **open**.

### Wrong guesses

- **That this would halve an aggregator.** In one process merging fell by a third or more, and a third of the carrier on
  eight cores went from 2.98 cores to 2.39. With the whole carrier on an otherwise quiet machine, alternately, 36 s a run:

  | build | aggregators (cores) | collectors | cluster |
  | --- | --- | --- | --- |
  | 1838fcc | 5.5, 4.7, 5.1 | 5.4, 4.8, 5.1 | 11.4, 9.9, 10.6 |
  | e4be0ae | 4.8, 4.9, 4.5 | 4.9, 4.9, 4.6 | 10.1, 10.3, 9.6 |
  | the same with mimalloc | 4.5, 4.7, 4.4 | 4.7, 4.9, 4.7 | 9.7, 10.0, 9.5 |

  That is a twentieth, and within the noise. The newer build also has the fixes that came in between. With seventy processes
  on one cache, a prefetch itself stalls: it was the hottest instruction of the merging loop.
  Two-minute runs of ae2257a took 9.2 to 9.8 cores beside 13.9 to 14.0 for `baseline`. c41366c had taken 9.5 to 10.7 beside 14.0 to
  16.4. Beside FastNetMon nothing changed: 2.4 and 2.1 times its figures, after 2.5 and 2.3.
- **That the cold caches came from moving between cores.** Pinning each replica gave 4.5 cores, against 4.4 to 4.9 without.
  Huge pages gave 4.3, and two shards 4.9. One run each.
- **That the shelves' buffers made `malloc` slow.** It takes 6 to 8% of a replica, walking its lists of free pieces.
  Handing runs on from window to window did not change that. mimalloc removes it, but took the largest collector from 54
  MiB to 64, so it was left out.

### What is left

At 4ff5495, with the carrier's load:

| part | share of a replica's time |
| --- | --- |
| cells, rooms and the log | 27% |
| summaries and minutes | 13% |
| the allocator and copying | 14% |
| the kernel | 11% |
| finding owners | 10% |
| decoding blocks | 8% |

No part of this can give the factor of two that the goal needs. Doing less can: only two replicas of three need to merge at
any moment, and only one needs to summarise.

| option | estimate from that profile | why it was not built |
| --- | --- | --- |
| The third replica keeps its blocks unmerged, copies each summary, and merges only when a sibling falters | It still pays for TLS, sightings, the copy and the minute: about 30%. That is a tenth off the cluster. | A second way for a window to be counted, and a burst of merging at the moment of a failure. |
| Only one merges, and the others take over | A fifth off the cluster. | Taking over means merging the last second first, so a block in a failure would take about 900 ms and not 540. |

Neither reaches the goal. Six times FastNetMon's figure would be 2.8 to 3.3 M records a CPU-second on this machine, where `nfcapd`,
which only receives and stores, does 2.3 to 2.6 M.

## One word for an entry

Live windows were half of a replica's memory. Of an entry's 16 bytes, the collector, the arrival time and the sampling rate are the
same for thousands, so a window now keeps those once, and an entry of a few whole samples takes 8. The spread pieces of long flows
still take 16. A fallback of 40 bytes would have been simpler, and would have more than doubled the memory behind slow exporters.

Alternately at the carrier load, 36 s a run. The second build also has the smaller collectors.

| build | largest aggregator (MiB) | cluster (MiB) | aggregators (cores) |
| --- | --- | --- | --- |
| 8dacc1d | 468, 446, 444 | 7,121, 7,009, 7,004 | 4.6, 4.7, 4.3 |
| 6f2e156 | 325, 368, 330 | 5,818, 6,197, 5,884 | 4.2, 4.8, 4.4 |

The guess was that half the bytes would also save a tenth of the CPU. It saved none that could be measured.

Two more were tried on a third of the carrier, on a busy machine, and left out:

- **mimalloc 3**, two runs each: aggregators took 0.78 and 0.77 cores against 0.85 and 0.79, and each collector 60 MiB against 47.
- **Two malloc arenas**, one run each: 386 MiB a replica against 434. But the thread that detects would share a lock with those that
  summarise.

A replica now gives its free memory back, as collectors do: 366 MiB against 438 after two minutes, for the same CPU. With all three
doing so at the same moments, p99 was 551 ms against 538, so each takes its own random times.

## Flows that last

The benchmark's flows had all been instants, and a real router's are not. `--flow-ms` makes half of them last for a random time up
to that. One shard, 20 collectors, a busy machine, one run each:

| flows up to | records a second | delta bytes a record | a replica's CPU a record | block, p99 (ms) |
| --- | --- | --- | --- | --- |
| 0 | 4 M | 3.8 | 65 ns | 530 |
| 1 s | 4 M | 8.9 | 120 ns | 532 |
| 15 s | 1 M | 41 | 1,100 ns, and saturated | 678 |
| 30 s | 0.25 M | 83 | 2,600 ns | 553 |

Every count was in its bound. A record becomes a piece in each second that it covers, each piece is taken off the rooms of two
windows, and past the memory budget those windows are compacted and then judged cell by cell. So sizing for slow exporters is by
pieces, and not by records.

The first run at 15 s had 279 false blocks. The generator had started no flow before the run did, which piled the early flows' traffic
into its first second, so those limits were really crossed.

| tried | result |
| --- | --- |
| Compacting past the budget on another thread, and replaying the blocks that came meanwhile (`experiments/compaction-off-thread.patch`) | p99 563 ms against 553, and the same CPU. Such a summary takes only about 20 ms. Left out. |
| Searching a compacted window by its encoded bytes | The search waits for memory, and not for decoding. Left out. |
| Holding old windows' pieces at the collector for longer, so that more of them add up | Not built. It is the next thing to try, and would cost a slow exporter's floods that much more time. |
