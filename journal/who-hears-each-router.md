# One record of who hears each router

## The problem

A drain and a retirement were judged by two different tests, both from the memory of the controller that was asked. Each took a missing complaint from the replicas for a proof. Independent, model-run tests left a router unheard in four ways, each of which followed a fix for a fifth:

- The [controllers restarted](bugs/retired-while-it-was-away.md) after the collector had stopped.
- The [router paused](bugs/retired-while-its-router-paused.md) for 6 s.
- The replicas restarted while the collector was [cut off](bugs/drain-after-a-whole-cut.md).
- A [drain and a retirement](bugs/drain-beside-a-retirement.md) each relied on the other's collector.

## Options

| option | against |
| --- | --- |
| Refuse whenever a collector is down or unknown. | Not built. A collector that was drained and stopped could then never be retired. |
| Count retirements with the drains, and refuse a change if another came since it was judged. | Not built. It ends only the race. |
| Derive proofs from the replicas' lists of lesser exports. | Not built. A replica that has never seen an export does not complain of it, which is the old fault. |
| **The log holds each collector's routers and their proved stand-ins, and decides as it commits.** | Chosen. |

## The rules

- A router enters at a collector's first report of it. It leaves when that running collector says that it has moved or is gone, when the plan refuses it, or when that collector has been connected for ten minutes without naming it.
- A stand-in is proved when most running replicas of every shard have compared the two exports while they heard both, and none finds less in it. An export that has never had a record needs only a second collector that can read it.
- A proof stands until something refutes it, so the silence of either collector changes nothing.
- After an upgrade or a restore, a collector's routers are unknown until it reports, and it cannot be spared meanwhile.
- Before it proposes, a controller asks the same function, on a copy of the record that has only the stand-ins which serve at that moment. That can only refuse.
- The leader's news names the version of the record that it was found against, so a paused leader's cannot undo later news.

The count of drains stays, since majorities are still judged by one controller's view of health. The comparison of two collectors' records a second has gone, because the replicas' comparison covers it.

## What it costs

A collector that was already down when its routers moved has no proof, and its retirement needs `--allow-removal`. Taking a new export at another collector for a proof was considered, but a balancer's new half looks the same.

With 2,000 routers that each export to two of 200 collectors, the first entry names 4,000 exports, and later ones only those that changed. Replicas send their comparison only when it changes.

## Tests

`no_mix_of_drains_retirements_restarts_and_cuts_leaves_a_router_unheard` runs real controllers, collectors and replicas in simulated time. Two operators act at once, and half of them skip the look at health.
