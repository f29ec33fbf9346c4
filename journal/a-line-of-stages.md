# One collector on several cores

## The problem

One thread decoded, checked and packed every record, so a collector lost datagrams from about 4 M records a second on. The aim was 10 M behind
one address, as one node, at no cost to a small collector. **It is missed.** This entry has what was built, and what stands in the way.

## The options

| option | for | against |
| --- | --- | --- |
| a whole collector for each core, behind `SO_REUSEPORT` | Everything scales. Four such processes have taken 10 M. | One router stays on one core, and the kernel deals routers unevenly. Moves, agents and verdicts span routers, so one node would need all of those merged. An upgrade would hand over several sockets. |
| **a line of stages** | One socket, and the very results of one thread. It starts and stops with the load. | The slowest stage is the limit, and each record crosses between cores twice. |

Only the second was built. Receiving, the exporters, packing, the alarm lane and the counting lane each have a thread. Records go between them
2,048 at a time, and the line is empty at the end of each read, so ticks and messages see an ordinary collector. `collector/tests/threads.rs`
checks that alarms and deltas are the same, byte for byte.

## Waiting for threads

The first line ran in a scope on a pool of threads, joined by channels. At the end of each read of 5 ms, the reader waited for the stages to wake
and drain, one after another. That is harmless on idle cores. On three cores that it shared with compilers, the reader was idle for half of the time while it had a backlog.

Now a stage is a lock around its state, and a queue. Whoever has the lock takes the next item, so the reader does the work of any stage that has
fallen behind, and drains the line itself. It waits only for a thread that is in the middle of an item.

These are IPFIX at about 3 M records a second for 6 s, from `experiments/collector_load.py`, on those crowded cores. The other load changed from run to run.

| build | lost (%) | reading thread, ms a second | a flood was blocked after (ms) |
| --- | --- | --- | --- |
| 9e3c960c | 18, 6, 20, and 0 at 2.6 M | 582 to 643 | 790, 643 |
| a scope and channels | 8, 15 | 473, 493 | not run |
| the reader helps | 0, 0 | 457, 496 | 294, 368 |

Threads first began at 200 datagrams a read, which is under 1 M records a second of the carrier's mix. One thread does that more cheaply. They now begin only after a
read that did not reach the end.

## On an idle machine

The collector had four cores, and seven routers sent IPFIX for 6 s. The build had no LTO and no PGO. Loss counts from the first datagram, and each cell has three runs.

| offered, M a second | change | lost (%) |
| --- | --- | --- |
| 7 | | 6, 30, 11 |
| 10 | | 20, 41, 41 |
| 10 | 100 routers | 33, 48, 53 |
| 10 | six cores | 24, 38, 49 |
| 10 | 8,192 records at a time | 28, 53, 51 |
| 10 | reads of 15 ms | 34, 32, 25 |

So it read 5 to 8 M a second, and equal runs differed by more than any change. By then it had stopped counting. The reading thread was 85 to 90% busy, and the four cores 55 to 60%.

## What stands in the way

At 6 M a second, a record takes about 145 ns of the reading thread. Receiving takes 60, packing 70 and the alarm lane 80, each on its own thread.

| part of the reading thread | ns a record |
| --- | --- |
| the observers of each datagram, and the passes over its records | 65 |
| copying records and places for packing, and the stores that wait behind that | 28 |
| decoding | 21 |
| hashing each datagram | 7 |
| waking the next stage | 6 |
| ticks, page faults and the rest | 18 |

The copy is 136 bytes a record into lines that another core has read. A wrong guess was that it would be nearly free, since on one core it is.

The next step is to cut the exporters in two. The reading thread would name, check and decode each datagram into a buffer that travels, and a new stage would
observe and place it there, with no copy. Only a new stream or router needs both halves. That leaves about 65 ns for each, and then the alarm lane is the limit, at about 11 M. The
stages add up to about 400 ns, so on these processors 10 M needs six cores in any design. `AF_XDP` would relieve only the thread that receives, which is not the limit.
