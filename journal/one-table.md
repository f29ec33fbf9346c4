# One table of rows, changed by differences

## The problem

A tier-1 has 500,000 customer prefixes, and programs change ten of them a second. Every change was a whole customer file and a whole plan. The API parsed the file again, the log held both, and each node fetched the plan and indexed it. At 400,000 rows two changes were accepted in five minutes, each in force after 32 s. Two requests in three got a 409 from another customer's change.

Sending differences is not enough. Indexing 500,000 rows costs a collector about 0.4 s, so one plan a second would take most of a core on each of 2,200 nodes. [How a plan changes](../docs/internals/plans.md) describes the result. This entry has the choices.

## The index

The look-up by address is on the hottest path, and every node keeps five minutes of versions.

| option | outcome |
| --- | --- |
| One flat index, built again for each plan. | This was the old design. It takes 75 ms to build and 300 ms to fill with routes. |
| A flat index under a small overlay, rebuilt now and then. | Not built. Each look-up pays for the overlay, and the rebuild is still a stall. |
| Pages of about 512 rows, found by a search. | Not built. An IPv4 look-up has no search today, and would get two. |
| **Pages by /16 for IPv4, and of 256 ranges for IPv6. Rows keep their numbers.** | Kept. A look-up has as many dependent loads as before. |

Both indexes were timed in one process, on nested rows with 16-byte values. Half of the traffic went to an eighth of the rows. Each figure is the best of 15 passes over two million addresses, and each was taken twice. The machine was crowded, which is why the two differ. The paged half is `crates/base/model/examples/table.rs`.

| ns a look-up | flat | paged |
| --- | --- | --- |
| IPv4, 500,000 rows | 16.4, 32.8 | 13.3, 22.6 |
| IPv6, 500,000 rows | 109, 134 | 107, 110 |
| IPv4, 5,000 rows | 8.5, 5.8 | 9.0, 6.0 |
| IPv6, 5,000 rows | 47.6, 48.3 | 52.0, 51.4 |

So paging costs up to a tenth on a small table, and nothing on a large one. A plan of ten scattered changes costs 0.55 ms with its routes, and 360 of them take 31 MiB.

The map of pages is our own, in 200 lines. The persistent maps that we know have no bulk build from sorted rows, and the comparison that skips shared pages is the part that everything else rests on. They were not measured.

## The log

| option | outcome |
| --- | --- |
| Typed cells in the log, and a file that is rendered from them. | Not built. The parser knows a hundred ways in which spreadsheets save a file, and a second reader of cells would drift from it. |
| **The file as it was loaded, the lines changed since, and the typed rows that they mean.** | Kept. A change is made on an excerpt, by the code for whole files. A random test compares the two ways, and found that an excerpt took a near namesake's `*` row for its own. |

A whole file still enters the log whole, and reaches the nodes as a difference. It takes seconds to prepare, so changes of rows would overtake it for ever. Replaying them on top of it fails as soon as it changes a default, so they wait for it instead.

## One plan a second

The first idea was to date what waits, once a second. But a writer learns its date with its answer, so each writer could then make only one change a second. Now the date is committed first, and the next second's changes join it. The first ten plans after a pause are handed out at once, so that a person's script still reads its own writes.

## What a plan a second broke

Much code had assumed that plans are rare. None of this showed in a test until the load was played or the code was read again.

- A replica kept peaks and a sum for each plan of a minute, and grew to 4,240 MiB in 40 s. It now adds the subnets that all those plans have alike to one sum, and took 822 MiB in 130 s.
- A collector sent every record down its slow path for two seconds after any plan, which became always. Only addresses that have changed shards go that way now.
- A judgement on another thread was thrown away if any plan had come meanwhile, and an unanswered proof was not repeated under a later one. Both now ask whether the plan touches their target.
- Several walks over all kept plans, for each attack or each member, became quadratic.
- An edge that held the whole table took 158 MB, where it had taken 54. It now holds the rows without their index. That should save about 60 MB, and has yet to be measured.

## The result

Four writers made ten changes a second through three controllers, on 499,825 rows and beside 100,000 records a second. It was one crowded machine, with two collectors and two edges, and a build that is only lightly optimised.

| | before, at 400,000 rows | now |
| --- | --- | --- |
| changes accepted in 40 s | 2 | 400 of 400 |
| in force after, median and longest | 32 s | 6.5 s, 7.0 s |
| one request | 1.6 s | 0.02 s |
| windows complete | all | 40 of 40 |

## What remains

- A flow that lasts is sketched once for each plan that it spans, so at this pace up to 60 times. The part whose rows did not change could be one sketch, if that named each second's plan.
- A sync still remembers a lost row's cells only in a comment.
- The record of who has had each name grows by about 130 bytes with every new name, and is never pruned.
- A million rows, and half an hour of changes on real processes, have not been played.
- A wide row's carpet is judged afresh whenever a row inside it changes.
