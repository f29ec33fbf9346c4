# What the fixes since 0.6.0 cost

**Problem.** The detector now shares its time by what judgements cost, gives repeats a share of it, and logs totals to tell a waiting flood's size. Matches and copies are checked more strictly too. On six cores that other work overloaded, `floodwall bench --preset crowd --scale 0.25` then gave more wrong answers than 0.6.0 in three pairs of runs, once with missed floods. The other work was not the same from run to run, so those runs could not say why.

**Method.** 0.6.0 took turns with a build that has those fixes, on virtual machines with 32 AMD EPYC cores that ran nothing else. Their hosts had other tenants. That build lacks the later fixes, from those to previews and reports on. Both were built with `CARGO_PROFILE_RELEASE_LTO=off cargo build --release`, and each was judged by its own `floodwall bench`. Each cell has the runs with `--seed` 1, 2 and 3, and no run is left out. Times are in milliseconds. In a crowd, the time to block is that of the other customers' floods, and a flood is late after 3 s.

## Half the carrier

| `--preset carrier --scale 0.5 --seconds 24` | 0.6.0 | with the fixes |
| --- | --- | --- |
| wrong answers | none | none |
| time to block, p50 | 521, 525, 526 | 523, 534, 524 |
| p99 | 640, 648, 684 | 641, 674, 677 |
| longest | 955, 705, 1,980 | 771, 799, 806 |
| lag behind the ideal detector, p99 | 78, 83, 87 | 77, 122, 80 |
| M records a CPU-second | 0.48, 0.49, 0.46 | 0.47, 0.43, 0.47 |
| the largest collector's MiB | 118, 119, 118 | 120, 120, 120 |
| the cluster's MiB, with shared pages once | 5,331, 5,318, 5,344 | 5,409, 5,195, 5,360 |
| the victims' own packets dropped (%) | 0.4, 0.7, 0.5 | 0.8, 0.5, 0.5 |
| routes | 1,050, 1,028, 1,083 | 1,053, 1,030, 1,078 |

During the second run with the fixes, here and in the next table, the machine waited 23 s for its host's processors. In the others it waited 1 to 9 s.

## The whole crowd

| `--preset crowd` | 0.6.0 | with the fixes |
| --- | --- | --- |
| late victims, of 20,000 | 4,125, 2,948, 3,619 | 1,379, 2,026, 5,336 |
| other wrong answers | none | none |
| time to block, p50 | 600, 637, 626 | 616, 590, 617 |
| p99 | 1,061, 1,430, 1,221 | 1,112, 1,243, 1,249 |
| longest | 1,329, 1,473, 1,385 | 1,281, 1,316, 1,402 |
| M records a CPU-second | 0.22, 0.23, 0.23 | 0.24, 0.23, 0.23 |
| the cluster's MiB | 4,898, 5,044, 4,867 | 4,911, 4,894, 4,849 |

Both builds miss the goal for thousands of victims, where the [published runs](../docs/performance.md#overload) missed it for none. The cause was not found. These builds had no link-time optimisation, the host may have been slower, and the simulated routers fell up to 1.3 s behind.

## A quarter of the crowd on too few cores

`taskset` held `--preset crowd --scale 0.25`, with its routers, to six, four and three cores. The three ran side by side, each on its own cores. There are 5,000 victims and 38 other floods.

| cores | | 0.6.0 | with the fixes |
| --- | --- | --- | --- |
| 6 | wrong answers | none | none |
| | longest time to block | 1,364, 752, 733 | 848, 759, 738 |
| 4 | missed floods | none | none |
| | late victims | 3,273, 0, 188 | 1,070, 222, 1,564 |
| | other floods late | 14, 0, 0 | 0, 1, 5 |
| | unanswered requests | 1, 0, 0 | 0, 1, 2 |
| | longest time to block | 6,213, 1,551, 2,439 | 2,800, 3,469, 3,859 |
| 3 | missed floods | 3, 0, 1 | none |
| | late victims | 3,539, 3,032, 3,445 | 3,164, 2,030, 1,683 |
| | other floods late | 15, 15, 17 | 14, 15, 9 |
| | unanswered requests | 17, 3, 8 | 1, 2, 2 |
| | longest time to block | 13,067, 8,164, 11,224 | 8,309, 9,596, 7,619 |

## Decision

The fixes stay as they are. In these tables no block was false, and only 0.6.0 missed floods. The fixes did better in all three pairs on three cores, and worse in two of three on four, though inside the range of 0.6.0. Three runs that vary so much cannot rule out a small loss there, and cores that are shared with other work were not tried again. On the carrier, the medians show about 2% more processor time, under 1% more memory and 26 ms more at p99. The first and the last lie inside the range of 0.6.0.
