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

Both builds miss the goal for thousands of victims, where the [published runs](performance-0.6.0.md#overload) missed it for none. The cause was not found. These builds had no link-time optimisation, the host may have been slower, and the simulated routers fell up to 1.3 s behind.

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

## Held replicas

**Problem.** After the later fixes to matches, totals and copies, and the dossiers, [held replicas were late for 63 floods, some in each of five runs](dossiers.md#measurements), where they had been late for 4. Those two sets of runs were on different machines.

**Method.** Commit eaf050fd, from before those fixes, took turns with dabe4a2a, which has them, for four rounds on one idle machine with 32 AMD EPYC cores. Both were built with `cargo build --release`, and each was judged by its own `floodwall bench --preset carrier --scale 0.2 --seconds 60 --hold-aggregators 0.5`. Each turn ran three clusters side by side, on ten cores each. In the later build's turns, the third made no dossiers, since its `is_bulky` was changed to return false. No run is left out, and none had a missed flood or a false or over-wide block. Times to block are in milliseconds.

| build | seeds | p50 | p99 | longest | late, of 204 |
| --- | --- | --- | --- | --- | --- |
| before | 1, 2, 3, 4 | 558, 573, 567, 577 | 3,717, 1,775, 11,059, 1,933 | 4,275, 2,306, 11,557, 3,983 | 3, 0, 30, 1 |
| after | 1, 2, 3, 4 | 560, 569, 562, 658 | 1,356, 1,748, 11,238, 2,031 | 2,165, 2,361, 11,724, 2,151 | 0, 0, 34, 0 |
| before | 5 each time | 559, 560, 565, 556 | 8,037, 2,663, 2,184, 2,286 | 8,634, 3,256, 2,254, 2,783 | 24, 1, 0, 0 |
| after | 5 each time | 555, 548, 560, 671 | 2,026, 1,517, 2,014, 2,266 | 2,484, 1,712, 2,295, 2,643 | 0, 0, 0, 0 |
| before, as the third cluster | 5 each time | 575, 581, 567, 575 | 7,995, 6,947, 3,921, 10,517 | 9,219, 8,649, 4,237, 11,468 | 25, 32, 10, 18 |
| after, with no dossiers | 5 each time | 554, 563, 568, 653 | 2,449, 2,064, 2,135, 3,643 | 2,638, 2,331, 2,470, 4,017 | 0, 0, 0, 8 |

The machine waited 25, 2, 7 and 38 s for its host's processors in the earlier build's turns, and 8, 12, 79 and 228 s in the later build's. In that last turn the simulated routers fell behind on up to 0.3% of their ticks, but skipped no record.

**Decision.** These fixes stay too, since the runs do not show that they made held replicas worse. Floods were late in nine of twelve runs before them, and in one of eight after. Nor is the bug mended: both builds took nearly 12 s with seed 3, and a build with these fixes had 52 late floods with seed 5 on the other machine. One build with one seed gave from 0 to 32 late floods here, so one run of each seed cannot rank two builds. The build that had only 4 late floods lies between these two, and was not run again.

By the medians, the three replicas took 0.57 cores before and 0.60 after, and the largest took 235 and 263 MiB. A hold goes by what a replica was using, so a build that uses more may also get a larger ration.

The manual's earlier figures for seeds 1 to 3 came from an older build. They were 1,099, 636 and 629 ms at p50, 9,586, 3,706 and 2,386 at p99, and 10,940, 4,487 and 3,235 at the longest, with 69, 9 and 1 late floods.

## Half the carrier, with the later fixes

0.6.0 took turns with commit fd5a312f by the first method above, with seeds 1, 2 and 3. Each run followed that build's [runs on real packets](surely-stopped.md#real-packets).

| `--preset carrier --scale 0.5 --seconds 24` | 0.6.0 | fd5a312f |
| --- | --- | --- |
| wrong answers | none | none |
| time to block, p50 | 521, 531, 523 | 525, 529, 526 |
| p99 | 669, 659, 670 | 681, 652, 675 |
| longest | 1,245, 835, 1,366 | 1,014, 1,080, 971 |
| M records a CPU-second | 0.48, 0.44, 0.49 | 0.44, 0.43, 0.44 |
| the cluster's cores | 12.36, 13.46, 12.25 | 13.64, 13.99, 13.74 |
| the cluster's MiB, with shared pages once | 5,234, 5,242, 5,280 | 5,506, 5,658, 5,485 |
| seconds waited for the host, in the whole turn | 10, 29, 1 | 7, 5, 4 |

The time to block has not changed. By the medians, the fixes now cost 11% more processor time and 5% more memory, and both lie outside the range of 0.6.0. Which fixes cost that was not traced.

## The release

0.6.0 took five turns with 5b235516, which is the code of 0.7.0 with [one more fix](bugs/collateral-said-zero.md#what-remains), both with link-time optimisation. The table below has the runs of half the carrier. By the medians, the fixes cost 6% more processor time, which is inside the range of 0.6.0, and 7% more memory, which is not. The time to block at p50 and p99 and the collateral have not changed. The one block of 1.7 s came in the only run in which the machine waited long for its host, for 10 s.

| half the carrier | 5b235516 | 0.6.0 |
| --- | --- | --- |
| time to block, p50 | 520, 525, 522, 519, 512 | 519, 521, 521, 518, 516 |
| p99 | 653, 646, 650, 651, 622 | 646, 645, 660, 640, 630 |
| longest | 831, 1,662, 759, 702, 811 | 769, 675, 757, 703, 863 |
| the cluster's cores | 11.0, 11.4, 10.6, 10.7, 10.0 | 10.6, 9.9, 9.8, 10.7, 10.1 |
| the cluster's MiB, with shared pages once | 5,588, 5,677, 5,634, 5,662, 5,614 | 5,348, 5,283, 5,273, 5,324, 5,172 |
| the victims' own packets dropped, apart from mimics (%) | 0.5, 0.6, 0.6, 0.4, 1.0 | 0.4, 0.6, 0.7, 0.5, 1.3 |

The same turns with the earlier 7e80d864 gave 9% and 6%, and the longest block was longer in four of five pairs, by 2 to 520 ms. The machine then waited 1 to 12 s in each. Only those turns also ran `--preset carrier --scale 0.2 --seconds 60 --hold-aggregators 0.5`. No flood was missed, and no block was false.

| held replicas, seeds 1 to 5 | 0.6.0 | 7e80d864 |
| --- | --- | --- |
| longest time to block | 3,753, 2,503, 4,284, 2,069, 2,622 | 2,721, 2,348, 3,238, 2,642, 5,266 |
| late floods, of 204 | 5, 0, 4, 0, 0 | 0, 0, 1, 0, 10 |
| unanswered requests | 11, 3, 6, 3, 4 | 8, 7, 3, 5, 10 |

Each version was in time in three of five runs. So these runs show no gain over 0.6.0, and the goal of five in five is not met.
