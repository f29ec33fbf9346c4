# Fuzzing

`fuzz/run SECONDS [CAPTURE.pcap...]` runs four cargo-fuzz targets, a core each, with overflow checks on.

| target | input | goes through |
| --- | --- | --- |
| `flows` | up to 40 datagrams from 8 sources, with pauses | decoder, exporters, sketcher, saving and reloading the decoder |
| `blocks` | sketch blocks | merging, detection, compaction, every question of a summary |
| `messages` | wire frames, which are also what a spool holds | decoding; for deltas, replicas' exchanges and queries, a replica |
| `stored` | summaries, minutes, plans, saved decoder state | decoding, then use |

Each target uses what it decodes, because a value that parses and later overflows is the likelier fault. A
block's total and a minute's checksum are computed by the target, since a fuzzer would not guess them. `flows`
is seeded with the first eight datagrams of each public capture.

## Results

The first run lasted 27 minutes, on a machine that other work kept four to six times oversubscribed.

| target | executions | edges covered | findings |
| --- | --- | --- | --- |
| `flows` | 4,247,159 | 4,768 | none |
| `blocks` | 709,371 | 4,233 | none |
| `messages` | 14,896,142 | 8,161 | one, hit 12 times |
| `stored` | 86,575,927 | 5,498 | none |

The finding: an epoch within a minute of the least 64-bit number overflowed when rounded down to its minute.
It now saturates, and the 12 inputs pass.

Merging had been rewritten meanwhile, so the targets were rebuilt and went on from the same corpus for 33
minutes more, which makes an hour for each.

| target | executions | edges covered | findings |
| --- | --- | --- | --- |
| `flows` | 6,681,530 | 5,336 | none |
| `blocks` | 857,653 | 4,893 | none |
| `messages` | 16,835,499 | 8,648 | none |
| `stored` | 88,969,757 | 6,048 | none |

At commit 28b8270, after two-way flows and the resequencer, `flows` and `messages` ran for 30 minutes each from fresh seeds:
7,000,178 and 12,014,723 executions, and no finding.

## Not covered

redb's own files, the Raft log's entries, the enforcer's saved filters and the capture reader. `blocks` is slow,
at about 400 executions a second, and so has had the least.
