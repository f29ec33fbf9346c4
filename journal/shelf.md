# Where counts wait until their minute is saved

## The problem

Windows are in the replicas' memory, so a collector [keeps each delta](minutes-marks.md#all-three-replicas-restart) until its minute is saved. It kept them in
memory, for five minutes and 160 MiB at most. Past either bound, a restart of all three replicas lost counts. That took a long outage, or flow caches at over
350,000 records a second to a collector, which a tier-1's surge has. The deltas were also a large part of a healthy collector's memory.

## The options

Deltas are 2.8 bytes a record, or 7 under dual export. The figures are for the carrier's 12 M records a second, and are worked out from that.

| option | written in the whole cluster | against |
| --- | --- | --- |
| Each replica logs the deltas that it takes, and acknowledges them once they are synced. | 100 MB/s, synced, and 8.4 MB/s beside each archive | Collectors must still hold all that comes during an outage, so it mends half of the problem. An empty or old disk loses what was acknowledged. |
| Each replica saves its open windows now and then. | a window's sum each time, for 80 to 140 windows | The same. A window that is loaded has also forgotten whose copy of a router it counted, so it could take no more under dual export. |
| A collector puts every delta in its database. | 34 MB/s, synced | A collector checks its whole database as it starts, and detects nothing meanwhile. That would be gigabytes. |
| **A collector moves deltas to temporary files.** | 34 MB/s at most, never synced, and 0.56 MB/s on each collector | Chosen. They go with the process, as they did in memory. |

Only the last was built. It needs no new message, and the files have no format, no names and nothing to clean up after a crash. Each takes 8 MiB, so a cluster
that keeps less than that writes nothing. The cost in processor time is one checksum and one copy of each byte.

A disk that is full or hangs leaves the old bound on memory, and raises the alert. The shelf leaves 1 GiB free, because a full disk stops an archive beside it from
saving, and collectors would then keep ever more.

## What else stood on the five minutes

Raising the collector's bounds would have mended nothing by itself.

| what | now |
| --- | --- |
| A new replica made no window older than 305 s. | Each delta says since when its collector keeps others, and the replica reaches back that far. A fixed hour would have had every restart search 3,600 seconds for each collector, ten times a second. |
| A minute was forgotten 60 s after its last change, even in the middle of its replay. | It stays until the archive has had it. |
| No minute was saved until the whole replay had ended. | Each is saved once it is whole, so an hour need not be in memory at once. |
| A replica that came back alone took everything, saved nothing, forgot it, and then told its siblings that it had been there. | It says from when it has lost nothing. That is reasoned: the test of this case passes without it too, as its replay takes only seconds. |
| Counts under a plan that the controllers had forgotten were left out as strays. | Each plan lists the runs of versions that routed alike. The rows of such a minute are named by the oldest plan that is kept, and it is partial. |
| Whose copy of a router had been counted was forgotten after six minutes. | It is remembered for as long as its windows can change. |
| A minute that a shard lacked after five minutes was said never to come. | That also waits until no collector keeps anything of it, which is an hour beside a dead one. |

A replica that is away while its siblings run is still owed only five minutes, since it copies their windows.

One guess was wrong. I expected routers with timeouts of half an hour to be the hard case, and wrote tests for them. But no window waits for a router
for over 150 s, so it takes an outage to pass five minutes.

## On real processes

`experiments/shard_outage.py` sent 400,000 records a second to one collector, and killed all three replicas for 310 s in a minute's second 55. It is one run of
a development build, at a load average of 100 to 200, so it says nothing of speed.

| when | deltas on the shelf | in memory and on the spool | the collector's resident memory |
| --- | --- | --- | --- |
| before the outage | 10 MiB | none spooled | 220 MiB |
| at its end | 10 MiB | 65 MiB | 270 MiB |
| 10 s after it | 75 MiB | none spooled | 211 MiB |
| 20 s after it | none | none spooled | 204 MiB |

All six minutes were saved as complete by then. Four had 24,000,000 records. The first two had 23,799,413 and 23,245,761, which is all that the collector counted, with no
gap in any router's sequence. The simulated routers skip records when they are late, and their own count was not recorded. These deltas were only 0.55 bytes a record, so the run passed the five minutes and not the 160 MiB, which a unit test does.
It also shows that deltas are the smaller part of this collector's memory.
