# Judging large targets on another thread

## The problem

A carpet or a customer's total is judged from all of its traffic, over up to 160 s. Behind [forty odd routers](bugs/one-look-took-seconds.md), a profile showed single judgements of 0.7 to 1.2 s, which took 58% of the replica's time. No alarm is read meanwhile, and a new flood needs two turns.

## The options

| option | why not |
| --- | --- |
| A longer rest after a dear judgement. | It makes the stalls rarer, and no shorter. Not built. |
| A judgement in steps. | Proofs and choices would all have to be resumable, over logs that change between the steps. Not built. |
| Judging a sample of the traffic. | It changes what is proved. Not built. |
| **The usual code on another thread, over a copy.** | Kept. |

The copy is called a *dossier*. It shares the logs' past and copies their last seconds, which is still one step that grows with the traffic. A judgement gets one if it is expected to read over 100,000 shares, and at least a quarter of what would be copied. So a row whose logs are mostly its blocked victims' gets none. Sums that arrive meanwhile are applied to the outcome. The outcome is dropped if a plan or the target's own rule has changed, and its crossings name the rule set that they rested on.

## On a ration

The first build also made dossiers on a [rationed](rations.md) replica, from 12,000 shares on. That passed the test which counts the work of one poll, but more real blocks were late. The copy and the other thread are paid from the same ration, so a rationed replica now judges its carpets itself.

**That did not bring the earlier figures back.** The last build ran alone, on another machine, and also has later changes to the choice of matches. When builds from before and after those changes [took turns on one machine](cost-of-the-fixes.md#held-replicas), the later one was no worse, and runs of one build and seed had from 0 to 32 late floods. So the held runs below are too few to rank their builds.

## Measurements

The first two builds took turns on an idle machine with 32 AMD EPYC cores. Held runs had ten or eleven cores, beside one or two other loads. No held run is left out, and none had a false block or a missed flood. Times are in milliseconds.

| `--preset carrier --scale 0.2 --seconds 60 --hold-aggregators 0.5`, seeds 1 to 5 | longest time to block | late, of 204 |
| --- | --- | --- |
| before | 2,730, 1,961, 5,336, 2,078, 2,647 | 0, 0, 4, 0, 0 |
| dossiers on a ration too | 4,521, 2,704, 6,435, 3,593, 4,062 | 2, 0, 18, 1, 9 |
| no dossier for a rationed replica's carpet | 4,821, 4,383, 4,921, 4,600, 10,450 | 3, 3, 3, 2, 52 |

| other loads | before | dossiers on a ration too |
| --- | --- | --- |
| `--preset crowd`, seeds 1 and 2: the slowest victim | 2,615, 2,984 | 2,456, 2,694 |
| the slowest other flood | 1,257, 1,173 | 1,279, 1,301 |
| the replicas' cores | 2.88, 2.81 | 2.77, 2.82 |
| the largest replica's MiB | 1,213, 1,179 | 1,225, 1,188 |
| the checker's `storm-v6 --seed 60602`, on 14 cores | passed | passed |
| its `surges --seed 60101`: the slowest block | 720 | 690 |
| undisturbed windows that stayed partial, which fail it | 5 | 4 |

No victim of the crowd was late here, where [thousands had been](cost-of-the-fixes.md#the-whole-crowd). These builds had link-time optimisation, and their simulated routers were at most 0.12 s behind, against 1.3 s. That points to the earlier build or its host, but the two were not told apart.

## A storm on 100,000 victims

`--preset storm --storm 100000` plays for 115 s. One run was stopped after 195 s with no result, and a second ended after 192 s. So that one did not hang, and the limits of 170 to 200 s that earlier runs had were probably too short. The benchmark kept the cluster running for at least 160 s, most likely to list its rules. In a shorter run, a profile of its judging had half of the time in rebuilding each router's list of floods.

The second run had 104 of 107 windows complete in time, and failed. It found 54,392 victims covered, timed 30,116 within 10.7 s, called 45,031 filters lapsed, and missed 26 of 100 other floods. The benchmark may have listed those rules only after they had ended, [as before](excerpts.md#what-is-left), but that was not shown.
