# What the fixes of 0.5.0 cost

`floodwall bench --preset carrier --scale 0.5 --seconds 30` ran on 0c804e1 and 76f9c197 in turn, three times each, on an otherwise idle machine of 32 cores. Every run blocked all 503 floods, with no false, late or over-wide block.

| | 0c804e1 | 76f9c197 |
| --- | --- | --- |
| time to block, median | 511, 511, 509 ms | 517, 515, 516 ms |
| time to block, 99th percentile | 617, 621, 611 ms | 656, 617, 625 ms |
| time to block the one carpet | 536, 537, 531 ms | 711, 700, 698 ms |
| cores, whole cluster | 6.80, 6.57, 6.57 | 8.48, 7.78, 8.09 |
| cores, aggregators | 1.39, 1.36, 1.33 | 2.17, 1.94, 2.08 |
| cores, collectors | 3.87, 3.72, 3.73 | 4.51, 4.15, 4.28 |
| memory (PSS) | 3,289, 3,345, 3,286 MiB | 4,722, 4,686, 4,756 MiB |

By the medians, the fixes together cost 1% in time to block, 23% more processor time and 44% more memory. They were not timed one by one.

Earlier runs gave 29% more processor time and 14% more memory on e7e7bf3, and 26% and 42% on 5963623. The memory between those two is probably that of the samples which collectors and replicas now keep for longer.

## That memory is bounded

A collector keeps at most 48 MiB of records for each address family. A replica keeps 48 MiB of signs, or 4 MiB at most for each second by which its exporters are late, and nothing older than 160 s.
The `storm` example ran for 480 s in place of 16, with 400 victims, of which 200 had rules. Its sixty forwarders and one detector together held 60 MB after 38 s, 72 MB after 158 s, and 71 MB from then to the end.
So a storm's memory grows with its victims and their records a second, and not with its length.
