# A rationed replica's lag made more work

## The problem

[Held replicas](cost-of-the-fixes.md#held-replicas) took up to 12 s to block. The guess was that this is by design, since alarms are given up only when they are 10 s old. A build that logged each replica's lag and where its time went showed something else. With seed 3, a carpet of 60,000 to 100,000 sums a second begins a second into the hold. A replica gets about 110 ms a second, and needs 80 to 110 without the carpet. One judgement of the carpet takes 100 to 250 ms, and so one to three seconds. That lag then fed itself:

| what happened | now, while a replica is rationed | cost |
| --- | --- | --- |
| The judgement outlasted its rest, and was made again on the same sums. | A turn ends by the clock after a judgement. A dear target's rest is longer by the lag. | Its next judgement is up to 1 s later, or 5 s once it has a flood. |
| It was made before the collectors' answers had been read, and decided nothing. | Answers are awaited by the time that has been heard. A row is not judged before. | A slow collector is waited for longer, by the lag. |
| The siblings heard no beat for a second, took the rows over, and stalled on the same carpet. | A whole row that is taken back is watched only after 2 s, from its first sign on. Hosts and subnets do not wait. | A dead sibling's carpet is blocked up to 2 s later. |
| The blocked carpet passed for quiet after 7 s, as its totals waited in the inbox. They were given up, and all its sums came back. | Quiet goes by the time that has been heard. | None is known. |
| Deltas took 30 to 95 ms a second. By the code, every late attribution was weighed against the logs. | Its second counts as one that may have been flooded, as for a broad target. | A router whose traffic has risen may be taken for a carrier, whose silence holds the rule. |

## Options

These runs had seed 3, `--rate 700000 --enforcers 2` and three cores of a busy machine. They show causes, and cannot rank builds. None that ran to its end is left out.

| build | late, of 204 | longest (s) | what it showed |
| --- | --- | --- | --- |
| before | 53, 42 | 12.5, 15.3 | The first three causes. |
| dossiers in haste too | 27 | 23.4 | The siblings stayed well. But the log grew while two threads shared the ration, and judgements took 6 and 8 s. |
| alarms given up at 1.2 s, down to 0.2 s, but for backfills | 3 | 4.4 | The replica had caught up after 5 s. |
| the same with their signs kept, and early forms of the first three changes | 32 | 15.3 | It gave up again and again, and some floods were proved only after the hold. |
| those early forms alone | 19, 27 | 4.9, 14.3 | The last two causes. |
| **all five changes** | 4, 12, 27 | 4.9, 4.5, 11.3 | Kept. In the last run, tests shared the three cores, and two changed floods leaked. |

Giving up sooner was not kept. It failed where the overload lasted, and while the rows are divided no sibling sees a short flood in the time that is given up.

## Measurements

Commit 9fe97736 took turns with the same plus these changes, for three rounds on a machine with 32 AMD EPYC cores that ran nothing else. Each turn ran `floodwall bench --preset carrier --scale 0.2 --seconds 60 --hold-aggregators 0.5` four times side by side, on eight cores each. No run is left out, and none had a missed flood or a false or over-wide block.

| seeds | build | longest (ms) | late, of 204 | long leaks | seconds waited for the host |
| --- | --- | --- | --- | --- | --- |
| 3, 1, 5, 2 | before | 11,262, 5,145, 6,611, 1,917 | 52, 3, 38, 0 | 4, 1, 1, 0 | 135 |
| | after | 3,662, 2,540, 4,139, 2,120 | 3, 0, 4, 0 | none | 82 |
| 3, 1, 5, 4 | before | 5,238, 3,308, 4,538, 2,171 | 6, 2, 3, 0 | none | 143 |
| | after | 3,264, 2,674, 2,230, 3,475 | 1, 0, 0, 1 | none | 52 |
| 3, 1, 5, 3 | before | 4,378, 2,638, 3,008, 3,461 | 4, 0, 1, 1 | none | 12 |
| | after | 3,233, 3,691, 8,071, 5,681 | 1, 1, 23, 24 | none | 10 |

**The goal is not met, and these runs do not prove a gain.** Late floods fell from 110 to 58, but the earlier build had the busier host in two rounds. In the quiet third round, the later one did worse in three runs of four, which were not traced. The changes stay because each ends a waste that the logs showed. No change was timed by itself.

### On a quiet host

Commit 06bd4516 then took turns with 15a772ce, which adds only these changes, for three rounds. Each turn ran the same command three times side by side, on ten cores each, with no link-time optimisation. Each cell has seeds 1, 3 and 5. No run is left out, and none had a false or over-wide block.

| round | build | longest (ms) | late, of 204 | missed | seconds waited for the host |
| --- | --- | --- | --- | --- | --- |
| 1 | before | 3,756, 5,250, 4,745 | 3, 14, 13 | none | 0.55 |
| | after | 2,877, 3,488, 3,684 | 0, 1, 2 | none | 1.51 |
| 2 | before | 5,114, 8,446, 3,694 | 2, 36, 2 | none | 0.36 |
| | after | 1,801, 2,534, 1,944 | 0, 0, 0 | none | 0.57 |
| 3 | before | 2,976, 4,712, 4,905 | 0, 5, 10 | none | 0.83 |
| | after | 1,867, 4,196, 4,396 | 0, 3, 9 | none | 0.59 |

**Here the changes help, but the goal is still not met.** The longest block was shorter in all nine pairs, and late floods fell from 85 to 15. Four of nine runs still had a late flood, against eight before. The worse third round on eight cores is still unexplained.

## What is left

One judgement of the carpet and the sums that come until its totals begin cost about 300 ms, which is nearly all that the replica gets in 3 s. Sums by subnet for a wide watch would make both smaller, and have not been tried.
