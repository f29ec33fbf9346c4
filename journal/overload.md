# A replica that is short of processor time

This describes 0.3.0, and its experiments build at commit 7cafafa. [counting-lane.md](counting-lane.md) says what has taken its place.

## The problem

At the carrier load on a starved host, blocks came 10 s late or never, and replicas grew to 2 GiB. The queue
was in no one place: a full inbox stops the connections, so deltas waited in order in the sockets and in the
collectors' send queues. Windows whose closes were in that queue stayed open and uncompacted. Collectors also
resent whatever had gone unacknowledged for 3 s, including what was still on its way.

## The options

| option | verdict |
| --- | --- |
| Drop every delta over some age | Not built. A distant or late collector would never be merged, even by an idle replica. |
| Bound the collectors' send queues | Not built. The sockets hold seconds too, and a collector cannot know what a replica has time for. |
| Read everything, merge fresh deltas first, and let stale ones wait a bounded time | Built. It needs no estimate of load: spare time is an empty inbox. |

Acknowledgements pace the resends, since a replica that always reads no longer pushes back through TCP.

## Measurements

One shard, 1 M records/s from 8 collectors, 100 floods at ten times the limit. All three replicas were held to
0.07 core each, under a third of what they use, by stopping and continuing them. The first two columns ran side by
side on a busy host, where the load generator was up to 0.6 s late.

| | in order, held 30 s | fresh first, held 30 s | final, held 20 s |
| --- | --- | --- | --- |
| time to block, worst | 5.4 s | 1.6 s | 1.8 s |
| floods blocked later than 3 s | 7 | 0 | 0 |
| requests unanswered | 3 | 0 | 0 |
| largest replica | 748 MiB | 584 MiB | 412 MiB |
| windows not complete at 4 s | 12 | 44 | 22 |
| of those, complete 45 s later | 12 | 11 | 22 |

No count was out of bound. The price is that more windows are partial for a while: merging in order catches up
by itself if the shortage is short, and dropped deltas must be sent twice. In the final run the replicas used a
whole core each for 10 s after the shortage, and had repaired every window by 13 s. The carrier load was not rerun.

## What went wrong on the way

- In the middle column most windows never completed. Each replica had dropped other deltas, so each found a
  sibling's partial window better than its own and copied it, in place of deltas that it had already acknowledged.
  Now a replica copies nothing until its resends have stopped for 5 s.
- A stream kept 256 holes, and dropping every other delta used them up in 26 s. It now keeps 1,024.
- One seed of the simulator did not finish. A replica judged by all its siblings whether a better window existed,
  but fetched only from those that had caught up. So it copied the same lesser window as fast as it came.

## Overload that outlived the load

With 600 collectors the aggregators never recovered ([scale.md](scale.md)), and after a site came back they were
busy for a minute. `experiments/recovery.py` shows both with one shard on one machine. There were four causes.

1. **Each collector was paced, and their sum was not.** An acknowledgement allowed 1 MiB, so 200 collectors could
   send 200 MiB a beat into a queue of 64. The replica read it all, dropped most, and was sent it again.
2. **Resends and merely late deltas shared a queue,** so mending old windows made the new ones partial.
3. **Each resend had its window compacted again.** A reopened window was to wait 15 s after its newest record, but
   that time was taken from the delta, and a resend is old already.
4. **Its minute was drafted again every 2 s,** which summarises and adds up sixty windows.

| option for the first | verdict |
| --- | --- |
| A smaller fixed helping | Not built. What suits 600 collectors takes minutes for one. |
| Collectors back off, as TCP does | Not built. They learn of a drop only 3 s later, and every probe is wasted work. |
| The replica shares out a fixed 8 MiB | Built first. In a test with a slow processor, reading that much at once held fresh deltas up for over a second. |
| It shares out twice what it has just had time for | Kept. |

Acknowledgements also listed every hole in a stream, up to 1,024 and for good. They now list what has changed.

**Starved.** 200 collectors and 1 M records/s. The replicas had a core each, and were let run for 60% of the time,
but for 8% from second 20 to 40. The rest of the machine was busy. One run each; the last has cheaper merging too.

| | before | first three causes fixed | all, and whole stretches |
| --- | --- | --- | --- |
| deltas dropped by a replica | 977,000 to 1,169,000 | 19,000 to 40,000 | 26,000 to 30,000 |
| windows not complete at 4 s, of the 68 after the shortage | 63 | 0 | 6, when the generator stalled |
| windows complete when asked again 45 s later | 0 | 18 of 18 | 20 of 20 |
| CPU back to normal after | never | over 55 s | 30 s |
| floods missed, of 200 | 27 | 26 | 0 |
| longest time to block | 5.1 s | 5.7 s | 2.2 s |

Two earlier runs of the fix are void: the replicas shared their cores with compilers or with the collectors, never
got the time that they need even after the shortage, and so could not recover.

**Cut.** A third of 12 collectors and a replica were cut off for 20 s, at 1.5 M records/s. Before, the replicas
dropped 750 to 4,300 deltas and used up to 1.5 cores each for 35 to 60 s. With the first three causes fixed they
dropped none, used at most 0.7 of a core for 10 s, and the second window after the cut was complete. The 30 s of
partial windows that separate machines had shown did not appear here even before, when only two were: these
replicas had more headroom.

## Floods that overload hid

Fixing recovery left 26 floods missed. A replica that merges a quarter of every second sees a flood at twice the
limit as half of it, for as long as the overload lasts. That is a missed block, and not only a late one.

Merging only whole stretches would delay every large flood by seconds. Splitting a replica's time between the two
ways halves both. So the replicas take turns: each merges one stretch of 1.2 s whole in every 9 s, while the other
two stay with the present. A test shows a flood at 1.3 times the limit proved with a fifth of the time needed.
Cheaper merging came between the last two columns, so the table does not show how much is owed to which.

This made a test of recovery fail: a replica went on dropping deltas for 2 s after the shortage, while it was
already catching up. It now drops only when another delta has to wait.

## Both again, on 9a2f4b0

**Cut** passed. Nothing was dropped, the replicas were busy for 5 s, and every window from the end of the cut was complete.

**Starved** recovered but **failed**. Every window from a second after the shortage was complete, all 23 others were
mended, and no count was wrong. But of 200 floods 7 were missed and 19 blocked late, by up to 9.6 s, and 12 requests went
unanswered. The script's timing is loose: this time the replicas got 0.09 to 0.12 of a core during the shortage, as in the
table's first two columns, and in its last column they had 0.11 to 0.16. So whole stretches and cheaper merging cut the
missed floods from 26 to 7, and not to none. A flood that ends before any stretch of it has been merged is still lost.
The next section closes that.

## Stretches that cover any two seconds

The black-box checker missed one flood in 60 with all three replicas at half the time that they need. There were two causes.

- Stretches of 1.2 s came every 3 s, so a flood of two seconds could have only 100 ms in either.
- They began at the first drop, which is two seconds into an overload. A stretch's deltas from before it were dropped like any others.

| option | verdict |
| --- | --- |
| Stretches that cover all time | They need over 0.4 of the time, and a block waits for up to 2.5 s of queue. Not built. |
| Short stretches, often | They prove twice the limit sooner, and 1.25 times never. Not built. |
| **The same stretches every 2 s** | Any two seconds have 600 ms in one. It needs a fifth of the time, where it was a seventh. |

A test plays a flood at every 350 ms of an overload's first 16 s, to three replicas with a third and a quarter of the time. It failed
before. The checker then missed none, but 3 of 60 took 3.2 to 3.8 s. That is stated as an assumption, and is not fixed.

A stretch used to be merged as it was read, so queries and beats waited behind it, for over 2 s at a tenth of a core. It now waits at
the head of the queue. A replica that is behind also no longer reads a second twice for the rules.

## Mending that cost more than merging

On four shards of slow machines, a replica that had reached a whole core stayed there ([the soaks](black-box-checks.md)). To see why,
three replicas were made to share one core under random faults, and then each piece of background work was counted in `tight-recovery`.

The guess was that reopened windows, which are judged cell by cell, were the cost. They were 3%. The cost was work done twice:

| waste | now |
| --- | --- |
| A replica that had missed deltas copied the complete windows, and then merged the resends for them as well, at about twice the usual cost. A replica slower than its siblings did so for ever. | It acknowledges them unmerged. Some replica has judged those windows whole. |
| A resent close that a copy had brought already counted as a change. The minute's running sum then started over. | It is no change. |
| A partial window went into that sum after 8 s, and its resends made the sum start over. One restart added 51 windows in ten seconds, for the usual ten. | It waits while resends are expected. |
| Resends too old to start a rule were judged. | Their alarms wait for a newer record. |
| A flood that its rule matches was profiled again every 150 ms. | Its judgement ends once what the rule leaves is under the limit. |

The overload on four shards was never reproduced on one machine, so these causes are not proved to be its own.

## Who gives way

With all three replicas at half their time, the checker still saw blocks of up to 3.7 s, on some machines only. Rationing them to
1/2.7 made that happen in every run. Merging then had 16% of a replica's time, and adding up windows and minutes, on other threads,
about 60%. Four seeds of 60 floods each, on a busy machine:

| option | floods later than 3 s |
| --- | --- |
| as it was | 16 |
| Only the first replica summarises open windows | 24. The scenario stops all three when the first has had its share. |
| None does, and none works ahead on its minute | 14. The minute's end then cost more at once. |
| **None answers for open windows or unsettled minutes** | 7, all in the first three seconds of the shortage, before anything is dropped |
| Short stretches between the long ones | Not built. They fit only while a replica has over 0.4 of its time, when blocks are not late. |

A block matters more than a dashboard's last three seconds, so the fourth was kept. It applies only while deltas are being dropped, and no
replica dropped one in the first twenty minutes of a soak on six shards. Giving way as soon as deltas wait would cover those three
seconds too, but would turn the burst after every healed cut into 503s.
