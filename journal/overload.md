# A replica that is short of processor time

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
