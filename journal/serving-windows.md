# Serving windows without slowing detection

This describes 0.3.0, and its experiments build at commit 7cafafa. [shards-answer.md](shards-answer.md) says what has taken its place.

## The problem

A controller answers a breakdown by fetching each shard's summary from a replica and adding them up. The aims
were a 99th percentile under 50 ms with 50,000 prefixes, fifty dashboards for about the cost of one, and no
waiting on a paused replica.

## How it was measured

`experiments/dashboard_load.py` against one controller of a cluster with 2 shards and 6 collectors, under
`floodwall sim --customers 22000 --addresses 2000000 --rate 3000000 --routers 60 --formats ipfix --floods 100`,
which makes 49,522 prefixes. All of it ran on one 32-core AMD EPYC machine that had other work, with a load
average between 25 and 40, so the tails are pessimistic and differ from run to run. Each design was built from
the tree of its time, so the aggregators differ a little between rows too. Each row is a single run.

Latency of `windows/latest?by=customer&limit=20`, the first request of each dashboard's second:

| design | commit | dashboards | seconds | p50 | p99 | max |
| --- | --- | --- | --- | --- | --- | --- |
| A: hedged fetch, cache on demand | 4ccbc3f | 1 | 12 | 266 ms | | 558 ms |
| | | 50 | 12 | 0.8 ms | 246 ms | 324 ms |
| B: standing first, loaded ahead, a second stands in for 1 s | 2dbc024 | 1 | 12 | 1.1 ms | | 34 ms |
| | | 50 | 12 | 0.9 ms | 1,987 ms | 2,073 ms |
| | | 50 | 62 | 0.9 ms | 178 ms | 504 ms |
| C: as B, but it stands in until the load ends | 7ff5e19 | 50 | 60 | 0.9 ms | 4.0 ms | 29 ms |

Under B the controller used 2% of a core with no dashboard, 15% with one and 21% with fifty. Under A it was
4%, 14% and 30%. C does the same work as B.

## What was wrong with A

A asked one replica for the summary, and the other two if it took over 30 ms. The guess behind that was that a
slow answer means a sick replica. But a lone dashboard waited 266 ms at the median, far past the hedge, and the
code showed why: an open window is summarised on the thread that detects floods. So the hedge always fired, and
one dashboard took all three replicas of a shard away from detection at the same moment, which defeats the
reason for having three. The unit tests had missed it because their replicas answered in 1 ms. They now take
80 ms, and one test counts who is asked. The effect on time to block was not measured.

B splits the question. All three replicas give the window's status and total, which costs nothing, and that
settles who is alive and whose answer is best. Only one is then asked for the summary, and every controller
picks the same one. If the total is that of the summary already held, nothing is fetched, so watching a complete
window for revisions is free. Preferring the quickest replica, as A did, was dropped: the one that is busy
summarising for one controller looks slow to the next, which then disturbs another.

## What was wrong with B

Its tail was no better. Probing each aggregator's `/healthz` every 30 ms during the 62 s run showed about
ninety pauses of over 250 ms, reaching 600 ms, on all six replicas, those never asked for a summary included.
Loading a second could then take longer than the one second for which the previous could stand in, and every
reader waited. Waiting bought nothing, as no newer answer existed. In C the previous second is served, with its
true age, until the load succeeds or fails. It is forgotten when nobody has watched for three seconds, or a
later visitor would take it for the latest.

## The cache made "complete" go backwards

A client that asked the controllers in turn saw a window complete on one and then open on the next, whose
cached answer was up to 0.7 s old; `saved` did the same. The tests had only ever asked one controller. Shorter
lives would only have made it rarer. Now an answer that is not final is served only from a fetch that began
after the request, and concurrent requests share that fetch. Applied to `latest`, that would put the replicas'
pauses back into its latency, so no controller calls a period complete until 2 s after its end, and a younger
one needs no check. An unsaved minute is checked by a cheap question too, since adding one up is not cheap.

## A silent shard is a 503, and not a partial window

Adding up the other shards would keep a dashboard alive. But the window may already have been shown as
complete, and the silent shard's customers would read as zero. A shard that has only lost its majority still
answers, and marks its own part as partial.

## Still slow

A window that is not cached took 65 to 206 ms at this size, and a first series of 30 seconds took 1.5 to 1.7 s
(31 ms when asked again), because each point decodes a whole window. A request that lets a replica send only
the cells of one customer or network would cure that. The controller held about 470 MB during these runs.

## Loading the next window ahead

A breakdown with every row had a 99th percentile of 101 to 130 ms at the carrier load, against a goal of 50. The slowest were
likely each window's first request, which fetches and adds up every shard. A controller's profile was flat: nothing took over 7%,
so no tuning would halve it. But a client that asks for each second in turn is as predictable as one that asks for `latest`, and
now gets the same treatment. `experiments/breakdown_latency.py`, 40 windows, one run each, at a load average near 80:

| request, in the order asked | p50 before | p90 before | p50 now | p90 now |
| --- | --- | --- | --- | --- |
| by protocol, which loads the window | 88 ms | 204 ms | 6 ms | 27 ms |
| by customer, 1.6 MB | 73 ms | 125 ms | 5 ms | 10 ms |
| by prefix, 3.3 MB | 114 ms | 175 ms | 12 ms | 27 ms |
| by subnet, 3.6 MB | 92 ms | 132 ms | 10 ms | 33 ms |

This hides the work and does not remove it. A window picked at random, and a follower's first two, cost what they did.

## One lagging replica took back "complete"

On an overloaded cluster (`fleet`, seed 8001), a window that one controller had twice called complete was `partial` on the
other two, 2% lower. Another turned partial at three minutes old. Three paths led there, and each let one replica
speak for its shard: the two that had the window whole were marked slow and not waited for; or they were slow to
summarise it, and the third was asked in their place; or they had expired it, and the third had not.

A window is complete on two replicas, so any two include one of them. A lesser answer now stands only if two replicas can
do no better, and likewise for an unsaved minute. The cost is that a shard with one replica in reach gives a 503 where it
gave `partial`, except for the newest two seconds, which no controller can have called complete.

That left one case, found by reading. The second holder shows the window as complete only once it has the first one's beat,
and the first may fail just before. So a replica now says when it has a window whole but unseconded. Unless all three have
answered, the controller then asks again for up to 1.8 s, in which the third copies it. An immediate 503 would have struck
often beside a dead replica, since the other two get a close a moment apart. That wait failed under load, and
[was replaced](answering.md#any-two-replicas-answer).

## A controller that did not recover

In one soak a controller used a whole core for the last 100 s, and said that no replica answered in time. No profile was
taken, so its cause is not known. Reading for anything that can feed itself found five things, and all are gone:

| found | shown by | now |
| --- | --- | --- |
| A summary that took over 400 ms was asked of both other replicas too, which triples the traffic when the way is what is slow. | the table below | One other, at most once in 3 s. |
| Minutes were asked for even when the replicas' cheap answers had timed out. Answers queue behind one another, and are sent whether or not anyone waits. | a test | A cheap answer must come in time first. |
| Loads waited for their turn in tasks of their own, which outlived their askers. | a test: 11.7 s to answer after 50 s of requests that were given up | The askers wait. |
| Silent edges made [counting dear](quiet-counting.md#a-count-that-kept-a-controller-behind), which keeps them silent. | the example `costs` | Each silence is valued once. |
| Each reading spelt out up to eight lacks, and readings go before answers. That soak had 2,400 overdue rules. | not measured | Lacks are named once a message. |

The first guess was processor time. But `experiments/starved_controller.py`, which gives a controller 10% or 1.5% of each half second for 30 s,
did not make the old code stick: it answered everything again within 10 s. Bandwidth did. `experiments/narrow_link.py` limits the way to one
controller, and almost shuts it from second 90 to 110. One run each, side by side, on a machine at a load average of 60 to 90:

| code, limit in Mbit/s | seconds 50 to 90: Mbit/s, failed | 110 to 120: failed | 120 to 170: failed |
| --- | --- | --- | --- |
| before, 1,000 | 39, 0 of 180 | 2 of 61 | 0 of 255 |
| before, 60 | 60, 8 of 177 | 35 of 45 | 26 of 259 |
| now, 60 | 44, 0 of 178 | 6 of 56 | 0 of 255 |
| now, 30, which is less than the answers need | 29, 1 of 173 | 37 of 57 | 87 of 247 |

With every change but the first, a limit of 30 failed over half of the requests even before second 90. So it is the first that counts here.

The API also shared its threads with the rules, and its pool for long work with the log's writes. It now has its own. Lowering their
priority was not done: a thread that holds the rules' lock would then be the last to run.

## What a cold breakdown costs

One window of the carrier's addresses at 6.5 M records a second: 52,000 cells, 254,000 lines, 2.3 MB from three shards. The least of 25 runs
on one core, with memory already touched:

| step | ms |
| --- | --- |
| decoding, which the shards' parts do side by side | 7.0 |
| adding them up | 2.5 |
| every row by customer, prefix and subnet, with their JSON | 2.3, 12.5, 9.1 |
| by host, before and after dropping a search for each host's cell | 27, 9 |

So the controller's own work is well under the benchmark's 99th percentile of 110 ms. That is about the third slowest of 210 requests. The likely
ones are those for the run's first windows, which are not loaded ahead and which their replicas may have yet to summarise. That is not proved.
