# Fuzzing

`fuzz/run SECONDS [CAPTURE.pcap...]` runs seven cargo-fuzz targets, a core each, with overflow checks on.

| target | input | goes through |
| --- | --- | --- |
| `flows` | up to 40 datagrams from 8 sources, with pauses | decoder, exporters, sketcher, saving and reloading the decoder |
| `sketches` | the counting lane's sketches, and the blocks of an old spool | merging, and every question of a summary |
| `alarms` | alarms with any values, from two collectors | a detector whose crossings become rules, and its readings |
| `watches` | watches with any values, among records | a forwarder, which must send no packet in two sums |
| `messages` | wire frames, which are also what a spool holds | decoding; for alarms, deltas, replicas' exchanges and queries, a replica |
| `stored` | summaries, minutes, plans, saved decoder state, a roster of routers | decoding, then use |
| `texts` | customer files, lists for `sync`, `floodwall.toml`, matches | reading, writing and reading again; syncing twice |

Each target uses what it decodes, because a value that parses and later overflows is the likelier fault. Checksums
are left out or computed by the target, since a fuzzer would not guess them. `flows`
is seeded with the first eight datagrams of each public capture.

## Before 0.4.0

`blocks` was the target of the sketches of that time.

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

## 0.4.0

A first trial of eight seconds found one fault. A stored plan whose prefix had host bits sorted after the rows inside it, and the address index
overflowed. Only a damaged file can hold one. The bits are now cleared.

Then each target ran for 30 minutes on 5a87b2b, on a core of its own. They were built with libFuzzer's flags given by hand, not through `fuzz/run`.

| target | executions | edges covered | findings |
| --- | --- | --- | --- |
| `alarms` | 4,957,218 | 4,851 | six inputs, all against a wrong assertion of the target's |
| `watches` | 8,362,787 | 2,682 | none |
| `flows` | 3,218,967 | 7,835 | three stops for memory, which are no leak |
| `messages` | 3,808,172 | 14,772 | none |
| `sketches` | 7,064,163 | 3,216 | none |
| `stored` | 36,758,221 | 6,762 | none |

- The assertion was that every crossing names classes. One that only holds a rule names none, by design. Now a crossing must name classes or have a rule, and the six pass.
- `flows` grew to 900 MB in 20 s under glibc's allocator, and stayed at 48 MB under jemalloc, which the program uses. Each of the three inputs alone takes 29 MB.

The detector and the routers' clocks changed meanwhile. So four targets went on from that corpus for eight minutes on 5a1fd74: `alarms` for 1,551,534
executions, `watches` 1,975,856, `flows` 615,399 and `messages` 832,978. There was one more stop of `flows` for memory, and nothing else.

## After 0.6.0

Each target ran for ten minutes on a802ba43, at a low priority on a machine with four times as much work as cores. So each had only a part of a core.

| target | executions | edges covered | findings |
| --- | --- | --- | --- |
| `alarms` | 128,577 | 7,948 | 15 inputs. The 12 that were replayed show [one overflow](bugs/alarm-time-overflowed.md). |
| `watches` | 828,556 | 3,909 | none |
| `flows` | 300,981 | 7,287 | none |
| `messages` | 104,819 | 13,441 | none |
| `sketches` | 881,027 | 2,881 | none |
| `stored` | 3,295,978 | 6,350 | none |
| `texts` | 694,118 | 5,525 | none |

## 0.7.0

Each target ran twice more for ten minutes at a low priority on a busy machine, the second time on the release's code and from the first run's corpus.

| target | executions on 50277716 | findings | executions on 7e80d864 | findings |
| --- | --- | --- | --- | --- |
| `alarms` | 380,780 | none | 194,372 | [one overflow](bugs/age-of-a-span-overflows.md) |
| `watches` | 3,129,769 | eight inputs with [one overflow](bugs/whole-ipv6-watch-overflowed.md) | 2,252,630 | none |
| `flows` | 2,600,977 | none | 1,521,476 | none |
| `messages` | 561,165 | none | 277,913 | none |
| `sketches` | 3,072,894 | none | 1,768,446 | none |
| `stored` | 18,259,863 | none | 10,594,434 | none |
| `texts` | 1,876,477 | none | 1,135,905 | none |

## Not covered

redb's own files, the Raft log's entries, the enforcer's saved filters, the records of attacks and the capture reader.
