# Counting in a lane of its own

## The problem

In 0.3.0 one stream served counting and detection. At ordinary limits nothing could be held back, so that stream was the
records themselves, compressed: 5.2 bytes a record on the carrier's untidy traffic ([benchmark.md](benchmark.md)). A long flow
became one entry for each second that it covered, in the collector and in three replicas. With flows of up to a minute no
window completed, and a flow of half an hour had to be cut short. Once alarms had their own lane, counting was free to wait a
second and to forget light hosts.

## The design

**Log, and sort once a second.** A record is appended as eight bytes. When its second is over the log is radix-sorted by
address and summed in one pass. Dense counters by subnet would need less work for each record, but were not built:

- They need slots by row and subnet, a second structure for wide IPv6 rows, and a look-up in the plan for each record.
- They do not know any host's sum. Sorting does, so each counter can carry its own heaviest host, in two bytes. Without
  that, a light host's upper bound is its whole subnet.

**Sketches are keyed by address and not by slot**, so a replica can read one without having its plan.

**A second's later sketches inherit what its first left of the bound.** The first spends at most half. The sketch of late records
is small, and on its own allowance would list most of its hosts.

**A replica only keeps a pointer** when a sketch arrives. It checks the checksum, enters the total in the window's ledger and
acknowledges. The adding up is done in batches on another thread. That removed the overload queue, its stretches and its
shedding, and the two sets of counts that kept copies away from detection.

## Long flows

The plan was a running sum, with each flow's rate added at its start and taken off at its end. That is enough for subnets, but not
for the bound on hosts, which needs the heaviest host of every second. Three ways were worked through on paper:

| option | why not |
| --- | --- |
| Send each flow's rate at once, and let replicas keep differences | Flows rarely share a start, so this is one entry for each record. A second's batch is too small for a useful floor in its oldest windows, so replicas would need a running sum for each host. A window would no longer be whole by itself, which copying relies on. |
| A running sum in the collector, and a scan of the running flows each second | The scan costs a flow once for each second that it lasts, which is the fault to be mended. |
| Cut each flow into aligned runs of 1, 2, 4… seconds (kept) | The cost grows with the logarithm of the length. Collectors hold flows until their windows close. |

Within a run no rate changes, so the same sort and the same floor serve for all its seconds, and the sketch says which seconds
it stands for. A replica adds all collectors' sketches of a run once, and then adds that sum to each of its windows.

Rounding a rate down and giving the rest to the last second would put all of a thin flow there. So each whole second gets the mean
rate rounded down or up, and a run is halved until one of the two suits all of it. A test over 2,000 random flows of up to half an
hour finds every second within two units of its share, and the sum exact.

## Figures

These are from before [windows were kept as sums](window-sums.md), which has newer ones.

`cargo run --release -p floodwall-sketch --example sketch_costs -- ARGUMENTS` runs one collector's sketcher and one replica of each of
four shards, with no sockets. The load is the carrier's, with 40% of the records on one victim unless stated. Times are nanoseconds
for each record on a virtual machine with 8 AMD EPYC cores, as the range of three runs.

| load of one collector | arguments | logging | sketching | a replica | bytes a record |
| --- | --- | --- | --- | --- | --- |
| the carrier's | | 8 to 9 | 29 to 36 | 13 to 15 | 1.25 |
| four times the records | `8e5` | 7 to 10 | 29 to 36 | 3 to 6 | 0.62 |
| no victim | `2e5 0 5e3 0` | 8 to 9 | 33 to 35 | 15 to 17 | 1.63 |
| flows of up to 60 s | `2e5 60` | 25 to 28 | 115 to 132 | 23 to 31 | 2.49 |
| flows of up to 600 s, which fill the 48 MiB | `2e5 600` | 32 to 43 | 201 to 268 | 48 to 63 | 6.68 |
| 20 million addresses, on too few shards | `2e5 0 5e4` | 8 | 65 to 72 | 101 to 124 | 2.48 |

The targets were 30 in a collector and 10 in a replica, and that machine misses both. A busy 32-core EPYC machine gave 26 and 6 in its best run.

The floor of this design is about 15 ns in a collector on such a machine, by estimate: one store, three passes of the sort and one
of sums, at 2 to 3 ns each. In a profile the sums took 13 parts, logging 7, the sort 7 and the encoding 2. The sums read a heavy host's
pieces twice, and that is the next thing to save. It was left, since it would save a few nanoseconds of the several hundred that a collector takes.

What each change gained by itself, in alternating runs on that machine:

| change | before | after |
| --- | --- | --- |
| Walking the plan in order, in place of two searches for each subnet: sketching | 31, 33 | 26, 30 |
| Flows in blocks of one size, and no look-up of their owner: logging, with flows of up to 60 s | 41, 36, 34 | 25, 27, 19 |
| Adding a run's sketches up once for all its windows: a replica, the same load (not alternating) | 43, 49, 35 | 31, 23, 30 |

Counting by protocol and not by class was tried. It sent 1.15 bytes a record against 1.24, and four times the records took 1.84 times the
bytes against 1.97. Classes were kept, because an alert on a SYN limit shows its present SYN rate from them. Neither reaches the aim of
1.5 times: at 200,000 records a second most pairs of subnet and class are still empty, and more records fill them. From a quarter of the carrier's
rate to all of it, the bytes rise 2.2 times. Only inexact subnets would change that, and 0.1% of the total is several times an ordinary customer.

Whole clusters on the same 8 cores, with `floodwall bench`, one run each. The alarm lane was changing meanwhile, so processor time is compared only within a build.

| run | counting bytes a record | windows complete in time | counts out of bound | cores |
| --- | --- | --- | --- | --- |
| `--preset carrier --scale 0.1` at 4659db9 | 0.73 | 51 of 51 | 0 of 215,338 | 2.73 |
| `--preset caches --scale 0.1` at 4659db9 | 1.14 | 32 of 32 | 0 of 128,598 | 3.53 |
| the carrier with `--kill aggregator` | 0.80 | 31 of 31 | 0 of 129,677 | |
| the carrier with `--hold-aggregators 0.5` | 0.75 | 20 of 51, and the other 31 later | 0 of 235,996 | |
| one collector at 2.7 million records a second | 1.06 | 12 of 12 | 0 of 134,899 | |
| dual export at `--scale 0.05`, with `--kill collector` | 6.61 | 18 of 31; the rest name the dead collector | 0 of 119,703 | 2.2 in the aggregators |

A run of 600 collectors and 20 million addresses on one 8-core machine failed, with 0 of 22 windows
complete. The collectors alone took 5.4 cores and the generator fell behind, so that size is not
verified.

A collector with flow caches took 164 MiB in all, against about 60 without them. In the held run detection itself needed more than the half, and blocks were late.

## What it costs

- A light host's count is now an upper bound on any busy network, where 0.3.0 was often exact. That includes the peaks from which
  host limits are suggested, so those err on the high side.
- An open window of a busy collector lacks the long flows that pass through it, until it closes.
- A collector that dies takes its waiting flows with it. Their windows are partial in any case, since it never closed them.

## Wrong guesses

- A replica that was short of time at first refused to add up a window for a question. In a benchmark that made windows a 503 while
  other cores were idle, and gained nothing: detection had filled the replica's own thread. Now only unasked work waits.
- With the overload queue gone, resends were to need only a fixed credit. The test of 200 collectors mending a long cut then took too
  long, because a replica that had just caught up sat idle until its next round of acknowledgements. It now sends them at once.

## What was not simplified

**Copies.** Copying only settled windows would lose every open one when the replicas restart in turn, and a slow exporter keeps half an
hour of them open. So a restarted replica copies those too, and a running one only settled ones. What came during the copy needs no replay
queue: it is still waiting, with its identity, to be added up.

**Dual export.** Letting the oldest collector win would drop half the traffic of a router behind a load balancer, which sends different
records from one address to two collectors. So the fingerprints stay. The salvage of long flows went, as only detection needed it.
