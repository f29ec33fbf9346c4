# What the fixes of 0.5.0 cost

`floodwall bench --preset carrier --scale 0.5 --seconds 30` ran on 0c804e1 and e7e7bf3 in turn, three times each, on an otherwise idle machine of 32 cores. Every run blocked all 503 floods, with no wrong answer.

| | 0c804e1 | e7e7bf3 |
| --- | --- | --- |
| time to block, median | 511, 511, 510 ms | 511, 512, 512 ms |
| time to block, 99th percentile | 615, 612, 616 ms | 613, 616, 621 ms |
| cores, whole cluster | 6.82, 7.10, 6.79 | 8.77, 8.29, 8.87 |
| cores, aggregators | 1.43, 1.44, 1.36 | 2.38, 2.23, 2.38 |
| memory (PSS) | 3,336, 3,298, 3,284 MiB | 3,767, 3,791, 3,747 MiB |

By the medians, the fixes together cost 29% more processor time and 14% more memory. They were not timed one by one.
