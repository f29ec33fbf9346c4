# The whole carrier, with a machine failing

## The problem

With matches, [the whole carrier on one machine](fingerprints.md#cost) took 1.55 s at the 99th percentile, where 0.5.0 took 0.9 s. Half of its windows were late. With nodes killed, one run missed 383 floods and four did not end. The goal is 800 ms with a machine failing.

## The benchmark's own faults

**The runs that did not end were being judged.** After a router's stall, a partial window may hold the records of any other in its stretch. So each audit replayed the whole stretch twice, on one thread, and each window has 12 M records. Further windows only raise the upper bounds. The judge now takes the nearest first, and stops once every row keeps its bound, which gives the same verdict. A whole run of 40 s with no complete window now takes 64 s, with its start and its judging.

**The routers could hardly be made cheaper.** They take 7 to 8 cores, and 62% of that is the kernel's sending. Segmentation offload would save most of it, but loopback would hand the collectors whole batches that no router sends, and so flatter them. Writing a record's fields with one append showed no gain in the routers' cores.

**They now keep better time.** Real routers have processors of their own, so from a million records a second the nodes run at a lower priority. On a starved host, the routers' worst delay was 253, 360 and 1,137 ms, where it had been 3.7 s. Those runs had a niceness of 15. With under two cores in all, that left the nodes nearly nothing, so it is 10.

**The 383 missed floods** came back on a host that gave the machine about 24 of its 32 cores. 918d83d2 missed 161 floods there, and every window was partial, the first because a collector was short of processor time. Such a collector skips datagrams, and routers that fall a second behind skip records, so what is left of a flood at twice its limit can be under it. Blocks took up to 26 s, and floods that began late outlasted the run. No node was killed in that run, so the kills were not the cause. On the same host, a build with the first two changes below and the longer gap missed none in one run, and 20 with three kills. Both were seconds late. It is [overload](overload.md), of all roles at once.

## What was mended

A busy machine gives no useful profile, since starved nodes do other work. So a fifth of the carrier ran in the simulator, where nothing is ever behind, under `perf`. [The patch](../experiments/dual-export-simulated.patch) has that load. Each figure is from one run.

| change | its own gain |
| --- | --- |
| A packet sample no longer looks up what its interface adds to lengths. | Too small to measure. |
| A flood does not wait for the answer of a collector whose connection has ended. It had waited for up to 500 ms. | A subnet's flood that met a collector's death took 700 ms in a test, and now at most 600. |
| Specimens join their 256 groups 4,096 at a time. | Keeping them fell from 5.8% of a collector's time to 2.8%. |
| A long log has an outline, by which a reading skips older pieces, and copies are weighed once. | With dual export, readings fell from 7.0% of all samples to 4.6%. |
| A reading passes over later pieces before it looks for their copies. | Not measured apart. |

Writes to 400 edges were also put 24 ms apart, and not 8, which [would save about a third](fan-out.md#a-longer-gap) of the edges' and controllers' time. That was taken back, since a test holds each of fifty close floods to 12 ms. Runs of 29b83b45 to 53d73813 had the longer gap.

Prefetching the end of a specimen's group was tried first, and gained nothing. The wait moved to the prefetch, so it is probably for the page table and not for the line.

## Dual export

The guess was that spare copies, or a dead collector's handover, delayed proofs. In simulated time they do not. Among 500 floods, the median and the 99th percentile were 515 and 627 ms with single export, the same with dual export, and 516 and 627 ms with a collector dead for 5 s. No flood took over 70 ms longer.

So what is left is processor time. A blocked carpet is never sent as totals, and its readings hold the detecting thread for 55 to 95 ms at a time. With dual export that was 85 to 160 ms, and with the outline 70 to 120. Sending it as totals would end that, but would hide its hosts.

On real processes (53d73813), at a fifth of the carrier, the 99th percentile then was 3, 49 and −4 ms over single export. With a collector killed it was 207, 159 and 304 ms over, so that goal is **missed**. In two of those runs, most of the slowest floods began 0.3 s after the death and were detected up to 400 ms late. In the other they were mimics. The simulator shows no such delay, so the handover's processor time is the suspect. That was not traced. At half the carrier it was 705 to 761 ms, and single export was not run beside it.

## Separate machines

On one machine of 32 cores the simulated routers take 8 cores and the nodes 20, so the result depends on how much its host gives. Nor can a machine fail there.
Is the 99th percentile of time to block at most 800 ms when the nodes have the processors that the manual asks for, and one machine is lost?
Ten machines answer that: one that watches, three with a controller and four replicas each, and six with ten collectors, their routers and 66 edges each.

`experiments/carrier_on_machines.py` played `--preset carrier` for 60 s on virtual machines of eight AMD EPYC cores, 1 ms apart. They were about half busy. The build was def97bb3 before a rebase, with frame pointers and without link-time optimisation.

At about second 15, the leader's machine fell silent and lost power. It was started again 10 s later, but the counts of messages show that it never came back. Its folder had been copied without a sync, which is the likely cause, and the script now syncs. So from about second 38, when a machine of collectors was cut off for 5 s, two machines were away.

| time to block in ms: median, 99th percentile, longest | seed 101 | 102 | 103 |
| --- | --- | --- | --- |
| the 580 or so floods from 1 s before the leader's loss to 20 s after | 549, **680**, 719 | 555, **682**, 1,242 | 553, **671**, 796 |
| the 200 or so from 1 s before the collectors' cut | 632, 885, 893 | 631, 1,053, 1,110 | 634, 960, 1,096 |
| all 1,002 | 559, 803, 893 | 566, 807, 1,242 | 564, 775, 1,096 |
| windows complete in time, and later, of 51 | 47, 4 | 39, 6 | 46, 5 |
| the routers' worst delay | 65 | 403 | 160 |

No answer was wrong. The goal holds for the loss of the leader's machine, which costs nothing that can be seen. It is missed while a sixth of the collectors are cut off. Their routers have no second collector, so a flood shows at 1.67 times its limit, which takes 600 ms to cross, and at a worth of 100 often longer to prove.

With no fault, the slowest flood was a mimic that was detected after 526 ms and stopped after 1,548, because its first matches left too much. Nearly all others in the tail have a worth of 105 or 157, and an ideal detector needs 600 to 660 ms for them.

## What matches cost

One run of each on those machines, with no fault and the same seed, routers and judge. The difference holds every change between the two.

| figure | b8b039b0 | with matches |
| --- | --- | --- |
| time to block, median and 99th percentile | 539 and 680 ms | 546 and 683 ms |
| windows complete in time | 51 of 51 | 51 of 51 |
| cores: collectors | 8.86 | 8.87 |
| replicas | 4.68 | 5.30 |
| controllers | 1.15 | 1.11 |
| enforcers | 2.21 | 2.67 |
| all | 16.9 | 17.9 |
| resident memory of all nodes, MiB | 20,304 | 23,635 |
| the largest collector, replica, controller and enforcer | 128, 313, 179, 25 | 153, 384, 120, 31 |
| routes for 1,002 rules | 1,853 | 2,244 |
| collateral, apart from mimics | 41.4% | 0.8% |

That is 6% more processor time, 16% more memory and 21% more routes. The memory was not reduced: a collector's specimens alone take up to 12 MiB for each address family.

## One machine again

b8b039b0 and 53d73813, which has the longer gap, took turns on 32 cores. a953fbba, which has not, ran afterwards on another such machine. Two small mends of rules' ends and of refused questions came at about the same time, and were not measured apart.

| three runs each | b8b039b0 | 53d73813 | a953fbba |
| --- | --- | --- | --- |
| time to block at the 99th percentile, no fault (ms) | 712, 669, 689 | 869, 733, 895 | 851, 1,112, 799 |
| the same with three kills | 756, 825, 5,185 | 932, 1,097, 994 | 990, 986, 954 |
| windows complete in time, of 31, no fault | 31, 31, 31 | 22, 31, 31 | 24, 25, 31 |
| cores with no fault: collectors | 8.9, 8.5, 8.3 | 10.5, 10.3, 10.7 | 10.8, 10.9, 10.5 |
| enforcers | 2.1, 2.1, 2.1 | 2.4, 2.3, 2.4 | 2.6, 2.5, 2.6 |

The 5,185 ms are from the one turn in which the host was short of processors. Beside the new nodes the routers were at most 71 ms late. But the old nodes also gain from routers that keep time. So **the regression is smaller and not gone**, and with three kills the goal is missed on one machine.

Collectors take a quarter more there, although the two were equal on separate machines. Other changes came between those builds, and a full machine also shares its caches. Which of these explains it was not found.

With 53d73813, `--preset storm --storm 100000` was stopped after 170 s, when it was still recording. So the judge was not what kept it from ending, or not that alone.

## 0.8.0 on separate machines

The whole carrier and its routers overfill one machine, so a run there times the machine. The manual's figures from separate machines are of a build from before 0.6.0. The question for the same ten machines is whether 0.8.0, with its new collectors and replicas, still meets 800 ms when the leader's machine is lost, and what it costs there.

It does, in three runs of three, with seeds 811 to 813. [The manual](../docs/performance.md#separate-machines) has the figures. The leader's machine lost its power, so its connections were not closed. In the third run the hosts took 30% of one collectors' machine, whose routers fell 325 ms behind, and 47% of the machine that was lost. The nodes took 16 cores, where the build from before 0.6.0 took 17.9 with no fault. That is no like comparison, since a third of the replicas were gone for most of these runs.
