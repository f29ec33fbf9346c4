# A surge that fills a collector's queue

## The problem

The checker's `surges --seed 60101` takes one collector from 0.2 to 2.7 M records a second. On a busy machine it missed a flood of 2.7 s at 2.05 times its limit, also when the routers were only 95 ms late.

A collector that cannot keep up should [read unbroken stretches](rations.md#collectors). It began to do so once it was 700 ms behind. But its own queue took nothing more once a datagram had waited 400 ms, and by calculation the kernel's holds 140 ms of that surge. At half speed it therefore stayed 680 ms behind, and the kernel dropped half of every moment. A flood at twice its limit then shows at its limit.

## The options

| option | verdict |
| --- | --- |
| Drop datagrams at random, and weigh the others up. | Not built. It needs no periods, and would prove twice a limit in 1.1 s from a quarter of the records. But a crossing is then no sure lower bound, so traffic under 0.9 times a limit could be blocked. |
| Begin the stretches at a shorter lag. | Not built. Some rate overflows the queue before any such lag. |
| **Bound the queue only in bytes, and take lasting overflow for a shortage** | Kept. The stretches already bound its age. |

The queue had a second, hidden bound in time. Its thread queued a chunk every half millisecond, however empty, so 768 chunks lasted 400 ms. It now naps longer as the queue grows.

| test | without the change | with it |
| --- | --- | --- |
| `a_whole_stretch_is_kept` | The thread stops reading. | All of 900 ms is kept. |
| `a_surge_that_fills_the_queue`: the most that is read of any second of a 2 s flood, at half speed | 500 ms | at least 550 ms, which is the shortest stretch |

The second test first asked for 600 ms, which was a guess, and got 594 with room for 250 ms. A queue with no bound gives 625.

## On real processes

`experiments/slow_surge.py` holds the collector to a part of one core. The four runs went side by side, on a machine whose load reached 86. The figures are for the first surge, in which the routers were under 10 ms late. In the second they were 0.3 to 2.5 s late, and all four runs took 5.3 to 7.6 s.

| part of a core | | before | after |
| --- | --- | --- | --- |
| 0.4 | the flood of 2.7 s is detected | never | after 2.8 s |
| | the slowest other flood | 6.3 s | 5.3 s |
| 0.6 | the flood of 2.7 s | 1.2 s | 1.4 s |
| | the slowest other flood | 1.3 s | 1.5 s |

A fifth run, with the change and 0.4, took 2.9 and 5.4 s. So the miss was reproduced and did not come back in those runs, but **blocks at 0.4 are still late**, and took up to 6.4 s in the second surge. The likely cause is that a collector which reads under 0.37 of real time takes periods of 3 or 6 s. Those can also miss a short flood, and a later build without link-time optimisation (86bf8f8f) missed this one again at 0.4. Its longest blocks at 0.4, 0.5 and 0.6 took 8.0, 8.0 and 7.5 s. An old build of the same kind (53d73813) missed it at 0.4 and 0.5, and took as long.

A fifth of the carrier with `--hold-collectors 0.5` also ran before and after, side by side. The machine's load reached 120 and the routers skipped records, so both runs are void. Their longest blocks took 43 and 35 s.

## A wrong answer

In the run with the change and 0.6, windows 19 to 23 were complete with 185,300 records, where at least 211,168 had been sent. That is about three routers of 24. From window 24 on, three routers were said to be "handed over between two collectors", though there is only one.
The routers were on time around those windows, and fell behind from second 27. The run without the change at 0.4 had the false handovers too, but no low count. The cause has not been traced, and no quicker test shows it.

86bf8f8f, which also has new code for copies, had 9, 13 and 13 such windows in three runs at 0.4, 0.5 and 0.6, and fewer false handovers. 53d73813 had a low count in one of its three. So the fault is old, and seems to have become more frequent. The checker's routers may repeat long runs of each other's records, which would look like late copies. [That was the cause](bugs/routers-in-turn-taken-for-copies.md).

## A whole machine that is short

A fifth of the carrier ran for 30 s on a few cores, with its routers. Each figure is one run with seed 1, from a build without link-time optimisation and before the change above. Other work ran on the machine.

| cores | the routers' worst delay (ms) | cores that collectors and replicas got | time to block, median / longest (s) |
| --- | --- | --- | --- |
| 5 | 31 | 1.97, 0.66 | 0.7 / 1.9 |
| 4 | 95 | 1.55, 0.36 | 1.6 / 5.6 |
| 3 | 81 | 0.94, 0.24 | 5.2 / 15.8, and 5 missed |
| 3, and the replicas on others | 319 | 0.99, 0.81 | 1.9 / 6.0 |
| 2, and the collectors on others | 1,368 | 2.11, 0.19 | 3.9 / 14.1 |

The routers skipped no record in the first four, so the delays are the product's. Most of them go when the replicas have processors. A fair scheduler gives a replica about what it gives a collector, and a replica needs more.

## Why `known_issue_between_holes` stays

That test has collectors that read 0.4 of real time. A flood that just misses a stretch waits for a period, and the next stretch takes another period to read. So 2.9 s assure only one stretch of 0.58 s, whatever the period. At a worth of 100 it holds 116 samples on average, and by chance no more than the limit's 100 for 7% of such floods. At a speed of 0.5 that is about one in 20,000. No choice of period mends it, and reading must become cheaper.

## What matches cost a collector

In a profile of a fifth of the carrier, with link-time optimisation, marking watched records against their rules took 4.5% of the collectors' time, making samples with their shapes 4.5%, and specimens 2.2%. Nothing else that matches added stood out. None of these was changed, and [the slower blocks on one machine](whole-carrier.md#one-machine-again) were not traced.
