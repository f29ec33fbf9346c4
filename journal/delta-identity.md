# Delta identity, closes and the spool

## The problem

Sketches add, so a delta merged twice is a false count and perhaps a false block. A collector resends after
every lost connection, and may come back with its own disk, an empty one or an old copy. This was settled by
argument and fault tests, not by measurement.

| identity | fails when |
| --- | --- |
| collector and window | There are fifty deltas a second, and late records add more. |
| a counter on disk | An old or empty disk reuses numbers for new content, which replicas then drop as duplicates. It also needs a sync before each send. |
| start time and a counter | The clock steps back, or a machine is restored with its clock. |
| a hash of the content | Replicas must keep every hash, and cannot see a gap. |
| **64 random bits for each start, and a counter** | Two starts draw the same number. |

The last needs no disk and no clock. A spooled delta keeps its bytes, so it keeps its identity.

## A close states a total

Sequence numbers tell a replica that it lacks a delta, but not which windows that delta touched: a 60 s flow
touches sixty. So a close carries the sum of the stream's blocks for the window, and the replica compares.
That holds in any order of arrival, and a lost spool makes only its own windows partial.

A hole found while writing it: a collector cut off from the controllers counts under an old plan. It ignores
a new customer, sends that shard no block, and closes with a total of zero, which matches. Blocks name their
plan, but there is no block. So closes name the plan too, as it was when the window's counting began.

Another: a restart forgot the exporters, so a silent router's partial windows turned complete. The list is
now saved with the templates.

## What goes to disk

| option | cost |
| --- | --- |
| every delta, before sending | A sync in the time to block, fifty times a second. |
| whatever any replica lacks after a second | One dead replica makes every collector write all its deltas. |
| **whatever a majority lacks after a second** | A crash loses up to a second or so of deltas that no replica had. Those windows were not closed, or fail their totals, so they are partial. |

The disk mirrors memory and is read only at a start. That caps the backlog at the 24 MiB held in memory, about
35 s at 200,000 records a second and the 3.3 bytes a record measured. A larger backlog on disk alone would
need paging back in, to complete windows that aggregators keep for about two minutes.

## Drops and pauses

The kernel attaches its drop count to the next datagram, and after a flood there may be none. So each round
also asks with `SO_MEMINFO`. The order matters, since the process can be stopped between any two calls. The
clock is read on both sides of the question: windows may close up to the earlier reading, and drops are
marked up to the later.

A backlog read after a pause is cut into deltas of 250 ms of arrival time. Otherwise one delta would say that
all of it had just arrived, and an old flood could start a rule.

Real processes on a busy 32-vCPU machine, one collector, IPFIX:

| run | result |
| --- | --- |
| 200,000 records/s and a target at 0.8 of its limit; stopped for 5 s | No rule. The socket held over 3 s, and those windows were complete. Two were partial, for a socket drop and a sequence gap. |
| 4 M records/s offered | 3.4 to 3.6 M read; partial; a flood at 20 times its limit blocked in 247 ms |
| 8 M | 3.9 to 4.3 M read; partial; 256 ms |
| 24 M | 3.9 to 5.0 M read; partial; 447 ms. `/healthz` took 16 ms, nothing was stale, and memory peaked under 60 MiB. |

Under overload the time to block is mostly the wait in a full 64 MiB queue, by our estimate; a smaller queue
would trade that against riding out pauses.

## Evidence for a rule

A rule's allowance needs each router's share of the flood. The first idea was to match records against ruled
targets as they arrive. But an edge that stops exporting what it drops leaves nothing to match once the rule
exists. So records wait a second in a queue and are matched as they leave it, which also makes the cost with no
rules a single append.
