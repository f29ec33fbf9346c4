# Measurements from 0.6.0 until just before 0.8.0

The method is that of [the manual](../docs/performance.md), and times are in milliseconds. All sections but the first are of 0.6.0, except the row for held aggregators, which is of 0.7.0.
Figures marked † are from builds that left 24 ms between writes to 400 edges, where 0.6.0 and later versions leave 8. The [longer gap](fan-out.md#a-longer-gap) saves the enforcers processor time, and delays a block by about 10 ms.

## A build on the way to 0.8.0, against 0.7.0

Both took turns on an idle machine with 32 cores. Each was built with `cargo build --release`, and the newer `floodwall bench` played both. No flood was missed, no block was false or too wide, and no count was out of bound.

| `--preset carrier --scale 0.5 --kill leader --seed 301` | 2051291e | 0.7.0 |
| --- | --- | --- |
| time to block, p50 | 521, 522, 522 | 525, 526, 525 |
| p99 | 663, 654, 653 | 669, 659, 699 |
| longest | 6,293 (late), 723, 876 | 1,104, 784, 1,890 |
| leak at a new vector, p50 | 508, 507, 516 | 313, 377, 337 |
| M records a CPU-second | 0.68, 0.64, 0.67 | 0.53, 0.53, 0.54 |
| the cluster's MiB, with shared pages once | 6,400, 6,459, 6,376 | 7,962, 7,668, 7,898 |
| a random window's whole breakdown, p99 | 54, 61, 71 | 136, 452, 98 |

That memory leaves out the temporary files that collectors keep in the kernel's cache.

| `--preset crowd --seed 1` | 9e3c960c | 0.7.0 |
| --- | --- | --- |
| its 20,000 victims, p50 | 1,671, 1,780, 1,645, 1,532 | 1,665, 1,681, 1,565, 1,700 |
| p99 | 3,810, 3,990, 3,584, 3,412 | 3,666, 3,031, 2,893, 3,041 |
| victims that took over 3 s | 3,874, 3,799, 2,640, 2,065 | 2,352, 387, 2, 451 |
| other customers, p99 | 1,281, 1,383, 1,003, 1,221 | 1,213, 1,129, 1,046, 1,211 |
| the cluster's cores | 11.5, 12.0, 11.5, 11.1 | 11.2, 10.7, 10.8, 10.6 |

The crowd ran on another machine, where the simulated routers fell behind in six of the eight runs. Both versions missed its goal of 3 s there. That build [missed it by more](crowd-with-fine-rules.md), since it chooses narrow matches for every victim.

Single runs of 2051291e on an idle machine followed. Of the storm's 50,000 victims, 12,135 took over 3 s, and up to 10.7 s. The crowd's p99 was 3.7 and 2.9 s, with 2,179 and 6 victims late. The whole carrier with `--kill leader` had a p99 of 1,267 ms and two late floods.

## Separate machines

`experiments/carrier_on_machines.py` played 60 s on nine machines of eight cores, and a tenth watched.† In three runs, the leader's machine was lost for good at second 15, with a replica of every shard. At second 38, a machine with a sixth of the collectors was also cut off for 5 s. No answer was wrong in any run.

| floods | time to block, p50 | p99 | longest |
| --- | --- | --- | --- |
| all, in one run with no fault | 546 | 683 | 1,548 |
| in the 20 s after the leader's loss | 549, 555, 553 | 680, 682, 671 | 719, 1,242, 796 |
| from the collectors' cut on | 632, 631, 634 | 885, 1,053, 960 | 893, 1,110, 1,096 |
| all, in the runs with both faults | 559, 566, 564 | 803, 807, 775 | 893, 1,242, 1,096 |

The goal is missed during the cut, which hides a sixth of each flood. With no fault, every window was complete in time, and the nodes took 17.9 cores.

## One machine

Here every node and the simulated routers share 32 cores and 128 GiB. The routers take 7 cores, so the machine is nearly full. `experiments/final_figures.py whole kills --old OLD --seed 1 --rounds 3` runs each version for 40 s, with the same routers and judge. 0.5.0 took turns with [a slightly earlier build](whole-carrier.md#one-machine-again), and 0.6.0 (a953fbba) ran afterwards on a machine of the same kind.

| with no fault | 0.6.0 | 0.5.0 | goal |
| --- | --- | --- | --- |
| time to block, p50 | 590, 600, 579 | 553, 549, 543 | |
| p99 | 851, 1,112, 799 | 712, 669, 689 | 800: missed twice |
| lag behind the ideal detector, p99 | 280, 589, 263 | 171, 129, 124 | 100: missed |
| five protocols and the carpet, longest | 768, 1,135, 829 | 1,057, 1,036, 979 | 1,000: missed once |
| windows complete in time, of 31 | 24, 25, 31 | 31, 31, 31 | |
| wrong answers | one unanswered request, in the second | none | |
| the victims' own packets dropped, apart from mimics (%) | 0.8, 0.8, 0.7 | 43, 43, 43 | |
| routes | 2,168, 2,121, 2,176 | 1,854, 1,782, 1,858 | |
| M records a CPU-second | 0.62, 0.62, 0.63 | 0.70, 0.72, 0.73 | |
| bytes a record to each replica | 4.1, 4.1, 4.1 | 3.8, 3.8, 3.8 | 4: missed |
| a random window's whole breakdown, p99 | 846, 941, 494 | 276, 126, 507 | 50: missed |
| the largest collector's resident MiB | 163, 160, 149 | 124, 125, 124 | 64: missed |
| the cluster's GiB, with shared pages once | 12.8, 12.9, 12.7 | 11.0, 10.9, 11.0 | 6: missed |

| with `--kill leader,aggregator,collector` | 0.6.0 | 0.5.0 |
| --- | --- | --- |
| time to block, p50 | 632, 619, 614 | 560, 558, 685 |
| p99 | 990, 986, 954 | 756, 825, 5,185 |
| longest | 1,196, 1,911, 1,877 | 866, 1,302, 5,946 |
| wrong answers | none | 176 in the third, when the host was short of processors |

## Overload

These ran on the one machine. The goal is 3 s, or 1 s beside the crowd, and for dual export to be within 50 ms of single export.
The loads on the carrier are `floodwall bench --preset carrier` with seeds 1 to 3, and some at a fifth shared the machine with one or two others. No count was out of bound, and no block was false or too wide.

| load | time to block, p50 | p99 | longest | floods that were late or missed |
| --- | --- | --- | --- | --- |
| `--scale 0.2 --seconds 30`† | 509, 521, 516 | 620, 631, 680 | 654, 704, 1,262 | none |
| the same with `--dual-export`† | 511, 524, 514 | 623, 680, 676 | 719, 743, 782 | none |
| and with `--kill collector` too† | 512, 526, 523 | 827, 790, 984 | 894, 1,406, 1,185 | none |
| `--scale 0.5 --seconds 30 --dual-export`† | 532, 547, 534 | 761, 718, 705 | 1,171, 745, 1,296 | none |
| `--scale 0.2 --hold-collectors 0.5` | 917, 1,072, 899 | 2,443, 2,388, 2,304 | 2,755, 2,401, 2,570 | none |
| `--scale 0.2 --hold-aggregators 0.5`, seeds 1 to 5 | 565, 572, 554, 572, 571 | 2,258, 2,193, 2,474, 1,875, 4,484 | 2,721, 2,348, 3,238, 2,642, 5,266 | 0, 0, 1, 0 and 10 of 204 late; in [earlier builds' runs](lag-makes-work.md#measurements), up to 24, and the longest took 8,071 |
| `--preset storm`, other customers, one run | 527 | 770 | 1,100 | none |
| its 50,000 victims | 1,273 | 2,778 | 3,568 | 130 late |

The storm's other floods include those of the minute after it, and its largest controller took 793 MiB. On a host that was short of processors, two runs of the crowd on a slightly earlier build took up to 9.1 s for a victim and 4.5 s for another customer, and missed none.
With `--storm 100000`, [one run of an earlier build](excerpts.md#what-is-left) took up to 16.8 s for a victim and 2.7 s for another customer, and a controller took 1,562 MiB. Twelve of its 100 other floods could not be judged.
A hold lasts 20 s, and goes by what a node used before most floods began. So 0.5 leaves a replica only 27 to 42% of what it uses meanwhile with no hold. With about half, an earlier build took up to 5.0, 3.3 and 2.1 s. In one run of an earlier build at 0.5, 69 floods were late, and two blocked floods changed and got through for over 3 s.
The journal has the causes, for [storms](excerpts.md) and [holds](rations.md).
