# A window is a sum of sketches

## The problem

About half of a replica's time went to counting. Each batch of sketches was added into a fresh table of the whole shard, with 400 bytes a counter, and then turned into cells with
names and encoded. Every later batch, question and minute decoded all of that again. In a profile at a quarter of the carrier, the kernel's zeroing of pages alone was 9% of a replica.

## The roofline

One collector's second at the carrier's rate has about 30,000 lines in 15,000 entries, so a record is 0.15 lines. Decoding a line and adding it in the cache is 5 to 10 ns, and an entry's key about 10.
That is about 2 ns a record in each replica, if nothing else is done for each entry.

## The design

**Sketches are read side by side, 512 subnets at a time.** A block's counters stay in the cache, and are written out in the sketch's own encoding. That sum is what a replica keeps, copies to a sibling,
and adds to again. It needs no plan, so a replica that lacks the newest plan no longer has to hold sketches back. Names are attached only when a question is asked.

| option | why not |
| --- | --- |
| Dense columns by the plan's slots | Slots change with the plan, and a wide IPv6 row has none. It could save only the look-up of the key. Not built. |
| A heap of all sketches, entry by entry | Seven comparisons for each entry with 120 sketches, where a block needs one look-up. Not built. |
| Summing on one replica and copying to the others | The other two would hold 4 to 6 MB of raw sketches for each second until the copy came, and lose their independence. Not built. |

**Whole breakdowns take one pass over the sum.** The first version built all cells once for each snapshot and shared them among questions. That was still over half of all counting, in
following pointers through 3.6 MB of cold cells.

**A row has one counter in a subnet.** Each host with a row of its own used to cut its /24 into ranges, and a range's counter was named by the first address that a collector had seen in it. So sixty collectors
made up to sixty counters of one range.

**A sum with at most 4,096 listed hosts keeps them all.** Taking a light host off the list makes its listed neighbours inexact, and gains nothing in a small sum.

## What each change gained

`cargo run --release -p floodwall-sketch --example sketch_costs` has no sockets, and four shards. Times are nanoseconds a record on a 32-core machine at a load of 30 to 50, from runs in turn, so
differences under a third are noise. Bytes are exact.

| change | measure | before | after |
| --- | --- | --- | --- |
| sums by blocks | a replica | 11.5, 9.5 | 3.6, 3.2 |
| | a window, on all shards (kB) | 2,070 | 1,193 |
| | every subnet of a shard (ms) | 2.7, 2.3 | 5.3, 5.0 |
| breakdowns in one pass | the same | 5.3, 5.0 | 0.8 to 1.3 |
| a busy host's records added into its latest piece | logging and sketching | 37, 28, 29 | 27, 23, 35 |
| | the same with no victim | 35, 36, 39 | 31, 36, 36 |
| each line in the sampling rate that divides it | bytes a record | 1.25 | 1.03 |
| a waiting flow in 12 bytes, not 24 | the example's memory with flows of 60 s (MB) | 129 | 103 |
| recent flows in at most 16 MiB, not 32 | bytes a record with flows of 60 s | 2.49 | 2.64 |

The third change was kept for its memory: the log holds a fifteenth of the victim's records. A cap of 12 MiB cost 2.93 bytes and doubled a replica's time. One cap of 16 MiB for all flows took those of ten minutes from
6.7 to 8.9 bytes, so their earlier parts have 32 MiB of their own, and take 6.3.

With 20 million addresses on four shards, a replica went from 99 to 11 ns.

Real nodes under the whole carrier's plan, with two of its collectors playing, sent these bytes a record in ten steady seconds:

| load | before | one counter for a row, and one unit for a sketch | a unit for each line |
| --- | --- | --- | --- |
| the carrier | 1.76 | 1.46 | 1.14 |
| tidy | 2.73 | 1.50 | 1.42 |

A whole run reports more, since every router is sketched apart, in tenths of a second, for its first two seconds.

## Four times the records: missed

The goal is at most twice the bytes. In the example, four times the carrier's records take 2.06 times, and the carrier takes 2.38 times a quarter of it. One real collector with the carrier's addresses gave 2.3 and 2.4.
Before the units for each line the example gave 1.98 and 2.25, because they save most on lines of one record. The two goals for bytes pull against each other there, and fewer bytes at every rate were chosen.
Half of the lines hold one record, of a rare protocol or an IPv6 subnet, and those grow with the traffic for as long as subnets are exact by protocol.

## When the whole process is rationed

With `--scale 0.25 --hold-aggregators 0.5`, counting was meant to wait already, and took 23% of what the replicas got. A replica was behind only until it had caught up, and then a long job on another thread
took the ration again. These are single runs on the busy machine, and the alarm lane changed between them.

| change | p99 of time to block in the hold (s) | counting's part of the ration |
| --- | --- | --- |
| sums by blocks | 12.9 | |
| minutes are put off, windows are paced for 2 s after being behind, and only the first replica answers for open windows | 11.5, 14.9 | 36 to 43% on each |
| the last replica answers no question while it is short | 7.7 | 9% on that one, 43 and 44% on the others |

The second row failed because starved replicas' windows are partial and not open, and a question that one is slow to answer goes to the next. In the third, the last replica's own thread filled its ration, so what remained was
the alarm lane's.

## Wrong guesses

- Sixty small sums seemed cheap enough to add when a minute is asked for, so the running sum was deleted. With a third more time than they need, replicas then took over 4 s to answer for a minute that had just ended
  (`tight-recovery`). The running sum is back, and windows are paced at two a second and not one, so that a backlog shrinks. That scenario then passed.
- The slowest breakdowns were taken for the cost of their rows. With 30,000 rows the quickest answer took 18 ms, client included. The tail is the wait for a replica's own thread, which a request passes twice: once a second
  a tick held it for 20 ms at the median, and up to 102.
