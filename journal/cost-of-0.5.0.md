# What the fixes of 0.5.0 cost

`floodwall bench --preset carrier --scale 0.5 --seconds 30` ran on 0c804e1 and 5963623 in turn, three times each, on an otherwise idle machine of 32 cores. Every run blocked all 503 floods, with no false, late or over-wide block.

| | 0c804e1 | 5963623 |
| --- | --- | --- |
| time to block, median | 509, 511, 510 ms | 516, 516, 516 ms |
| time to block, 99th percentile | 608, 611, 612 ms | 624, 651, 620 ms |
| time to block the one carpet | 536, 536, 540 ms | 717, 702, 706 ms |
| cores, whole cluster | 6.56, 6.49, 6.45 | 8.15, 8.24, 7.88 |
| cores, aggregators | 1.34, 1.33, 1.30 | 2.04, 2.04, 1.93 |
| cores, collectors | 3.75, 3.69, 3.67 | 4.40, 4.42, 4.24 |
| memory (PSS) | 3,297, 3,302, 3,278 MiB | 4,648, 4,720, 4,695 MiB |

By the medians, the fixes together cost 1 to 2% in time to block, 26% more processor time and 42% more memory. They were not timed one by one. The second run of 5963623 waited longer for its host than the others.

An earlier run, on e7e7bf3, gave the same time to block as 0c804e1, 29% more processor time and 14% more memory. The memory since then is probably that of the samples which collectors and replicas now keep for longer.

## That memory is bounded

A collector keeps at most 48 MiB of records for each address family. A replica keeps 48 MiB of signs, or 4 MiB at most for each second by which its exporters are late, and nothing older than 160 s.
The `storm` example ran for 480 s in place of 16, with 400 victims, of which 200 had rules. Its sixty forwarders and one detector together held 60 MB after 38 s, 72 MB after 158 s, and 71 MB from then to the end.
So a storm's memory grows with its victims and their records a second, and not with its length.
