# What the fixes of 0.5.0 cost

`floodwall bench --preset carrier --scale 0.5 --seconds 30` ran on 0c804e1 and b84b36e0 in turn, three times each, on an otherwise idle machine of 32 cores. Every run blocked all 503 floods, with no false, late or over-wide block.

| | 0c804e1 | b84b36e0 |
| --- | --- | --- |
| time to block, median | 511, 512, 509 ms | 516, 516, 517 ms |
| time to block, 99th percentile | 615, 602, 616 ms | 619, 758, 684 ms |
| time to block the one carpet | 537, 531, 533 ms | 707, 952, 976 ms |
| age of the dashboard's data, 99th percentile | 1,389, 1,384, 1,383 ms | 1,938, 2,043, 1,959 ms |
| cores, whole cluster | 6.82, 6.42, 6.29 | 8.04, 7.73, 7.80 |
| cores, aggregators | 1.40, 1.30, 1.29 | 2.16, 2.00, 2.05 |
| cores, collectors | 3.86, 3.67, 3.59 | 4.22, 4.06, 4.05 |
| memory (PSS) | 3,287, 3,308, 3,312 MiB | 4,717, 4,746, 4,762 MiB |

By the medians of the runs, the fixes together cost 1% in the median time to block and 11% in its 99th percentile, 21% more processor time and 43% more memory. They were not timed one by one.
On 76f9c197 the 99th percentile was 617 to 656 ms, and the carpet took about 700 ms. Which later fix raised them was not traced.

Earlier runs gave 29% more processor time and 14% more memory on e7e7bf3, and 26% and 42% on 5963623. The memory between those two is probably that of the samples which collectors and replicas now keep for longer.

## That memory is bounded

A collector keeps at most 48 MiB of records for each address family. A replica keeps 48 MiB of signs, or 4 MiB at most for each second by which its exporters are late, and nothing older than 160 s.
The `storm` example ran for 480 s in place of 16, with 400 victims, of which 200 had rules. Its sixty forwarders and one detector together held 60 MB after 38 s, 72 MB after 158 s, and 71 MB from then to the end.
So a storm's memory grows with its victims and their records a second, and not with its length.
