# An upgrade is a pause

## The problem

[An upgrade](upgrades-at-one-moment.md) keeps a node's sockets and counts. It was tried with prompt routers that export once, and it lost data with any others. The test is now a comparison: the same traffic must give the same saved minutes and the same blocks with and without it.

| traffic | 0.8.0 | now |
| --- | --- | --- |
| long flows behind an active timeout of 60 s | 5.4 of 9 million packets | all of them |
| half of a flood exported before the change, and half after | never blocked | blocked 0.3 s after its last record |
| a collector that had just stopped | 0 of 3,800 records | all of them |
| a last delta of over 16 MiB | 56 to 62% of the packets | all of them |

## Flows that routers still hold

A new collector closes no window from before its start, so nothing held those open.

| option | verdict |
| --- | --- |
| Hand over the exporters' whole state, so that the windows close as complete. | Not built. Its many types would all become formats, and it would not help after a crash or from 0.8.0. |
| Let the windows settle, and hold only their minute. | Not built. A minute is promised within 15 s of its last window settling. |
| Keep a window open while the collector says that a slow router owes flows of it. | Taken. Collectors say that twice a second already, and know the lags from their disks. |

The wait ends three seconds after the router's lag, or after ten seconds without the collector. A seed showed that the lag must run on while the collector is silent, or a stall of four seconds holds a window for ten. So behind a flow cache, a dead collector's windows now settle after up to ten seconds and not two. One test asserted the old behaviour after seven seconds, and now asserts it after eleven.

## The records that a proof needs

| option | verdict |
| --- | --- |
| Keep the datagrams, and read them again. | Not built. They take three times the memory, and the exporters would judge them with other clocks. |
| Hand over the replicas' logs. | Not built. They are the largest and most changeable state that there is. |
| Encode each kept record in a stable form. | Not built. There can be 22 million, which would take seconds while floods pass. |
| Write the blocks as they lie in memory. | Taken. A digest of some sample blocks names the layout, so a release that packs records otherwise goes without. |

Watched records were not kept at all, since they had been sent. They are now, for as long as a watch is likely to reach back, within the same bounds as the others. Sending them again is safe only to a replica that has restarted too. One that has not would count them twice, and could block an innocent host. So inherited sums name their collector's life, and a replica that has heard an earlier life drops them.

Signs are not handed over. The later part of a flood must therefore be enough for a watch by itself. Records that only the shelf has are not handed over either.

## Windows that no collector may send again

Writing every unsaved window at every stop would add a minute of sketches to the time in which floods pass. So in an upgrade a replica writes only those that a silent collector has fed. At any other orderly stop it writes all that have settled, since the collectors may return late.

That [lost counts at first](bugs/stored-windows-dropped-parcels.md). Under dual export only complete windows are now written.

## Dual export

Every change from one copy to the other loses up to 200 ms. Restarted replicas counted whichever copy was resent first, and each life of a collector gave its copies another rank. Parcels now wait until every collector has been heard, for six seconds at most, and then defer to the preferred copy while resends last. Only the newest life sets the rank. Blocks do not wait for any of that.

Five upgrades used to lose about 650 of 100,000 records. A few can still be lost where the two collectors come back in another order than they first started in, since the longest receiver is preferred.

## Slow disks

With syncs of 200 ms, a flood was blocked after 7.3 s. The controllers could block after 3.0 s. The collector waited for their plans until 4.9 s, and then opened two more databases at 1.2 s each. Nodes now open their databases side by side, and after an upgrade they wait one second for plans and not two.

## What remains

With a million rows, blocking still resumes late, since a controller reads its customer file and its log before it gives anybody the time. The windows around the change are partial, and those that a flow cache held open can be read only as part of their minute. 0.8.0 hands over no records, keeps no windows and keeps at most 128 MiB of counts, so the upgrade from it has those losses once more.
