# Old records on a shelf

## The problem

A collector keeps the records that nobody watches, so that the [late half of a burst](bugs/late-half-of-a-burst.md) can meet the first. They took 48 MiB for each address family, and were over half of its private memory. Nearly all of them are never read.

## The options

| option | memory for IPv4 | why not |
| --- | --- | --- |
| Keep twelve seconds. | 17 MiB | It misses bursts that are blocked today. |
| Drop hosts that had only a record or two. | | A flood through sixty collectors has just that at each. |
| Pack a record in 8 bytes, or in about 7 with widths chosen for each tick. | 33 or 27 MiB, by calculation | IPv6 hardly shrinks, and the whole would not come near a half. |
| Sort each second again, and code the differences. | about 18 MiB, by calculation | It costs an estimated 15 ns for every record. |
| **Write each tick's block to a temporary file once it is old.** | 17 MiB | Chosen. |

Only the last was built.

## What stays in memory

As many records are kept as before, and only their place changes. A block stays in memory for the longest of these:

- eleven seconds, which is all that a replica counts on, so that a failing disk cannot change what it concludes from a backfill;
- the lateness that any collector has seen, the longest flow that this one has seen, and the deepest watch, each over the last ten to twenty minutes and with four seconds more.

So flow caches and slow routers keep their records in memory, and their blocks wait for no disk. They also save no memory. Only the first deep watch after ten prompt minutes reads the shelf. It is carried out at once on what is in memory, and again when the rest is back, which is a tick later from the page cache. A bit for each record keeps any from being sent twice. Its answer waits for that, but for 250 ms at most, since other floods' watches share it. What is not back in five seconds is given up, and the alarms then say how much is kept.

A full disk leaves everything in memory. The files are the ones that deltas already use: they have no names, are never synced, and have a checksum for each block.

## What it gains

`bench --preset carrier --scale 0.035` has three collectors at about 140,000 records a second each. One run of each gave a largest collector of 141 MiB before and 92 MiB after, of which 29 MiB are the program's file. That includes the [smaller specimens and the end of the attributions' queue](lanes-of-a-collector.md), which the example `collector_costs` puts at 12 MiB, and deltas that go to their shelf 2 MiB at a time in place of 8. The threads that write had 1.6% of a collector's time.

The files are in the page cache while they last, which is about half a minute at that load. The kernel can take that memory back, and no figure for a process counts it. On a data folder in memory, nothing is gained.

## What remains

Private memory fell by 44%, and not by half. The rest is 17 MiB of records, 14 of specimens, 5 of the profile, about 5 of the sketch's logs, and the allocator's slack. Records of 8 bytes would save 5 MiB more.
