# Answering while a replica is away, lags or comes back

## The problem

A half-hour soak at the carrier load, on three sites 80 ms apart, had these findings while every shard had a majority:

| finding | times | cause |
| --- | --- | --- |
| 503, "a replica that does not answer may have called it complete" | 9 | [Below](#any-two-replicas-answer). |
| `latest` 5.7 s old | 1 | The same. The request itself took 2.98 s, in the wait that ended in those 503s. |
| 503 for a window of 165 s ago | 5 | One replica had expired it, one had it partial, and one was cut off. Neither kind of reply had a majority. |
| A restarted replica took 10.5 to 19.5 s to serve | 11 | [Below](#ready-once-nothing-rests-on-one-replica). |

The first guess was that the second running replica had not answered in time. The message itself rules that out: it
was given only once two had answered. The record showed that shard's replicas at 0.9 to 1.1 cores. Most likely one had
the window whole and the other was behind, and a replica that was behind copied nothing. So the controller waited
1.8 s for a copy that could not come.

## Any two replicas answer

A showed a window as complete once it had it whole and had heard that B did. With A away, B whole and C lagging, nobody
could tell whether A had done so. "Partial" might take that back. "Complete" would rest on B alone, for A and C to take
back later.

| design | verdict |
| --- | --- |
| Wait for C to copy it from B | What was there. An answer then depends on the busiest replica moving a summary. |
| A third round of beats, so that B knows when A may show it | The same doubt returns one round later, whenever A stops between two rounds. Rarer, but not gone. |
| The controller writes B's counts to C | Right, but a whole summary crosses the controller, to a replica that is short of time. |
| Two quorums: one of the counts, one of the knowledge that two have them | Chosen. |

The knowledge is one bit, which a lagging replica can hold. A window is called complete once two replicas have that bit,
and a controller that finds it on only one writes it to the others first. Only this design was built. It removed the
retry loop and its deadline. Its test tries every state of the three replicas with each one paused and then each other, and
fails when the write-back is skipped for a replica that has the counts.

A replica now also says when a window has *expired*. With any second reply that is a 404, unless one has it complete.

## Ready once nothing rests on one replica

A replica copied up to 185 windows, four at a time, from one sibling. The donor summarised the unsettled ones, and the
receiver decoded all of them, on their threads for detection. So a restart pushed the donor behind as well.

The obvious cure, to serve as soon as the recent windows are in, loses data: restart each replica as soon as the last is
ready, and the old windows go with the third. So the rule is that a window may wait only if both siblings have it, alike and
at rest. The second replica to restart then waits for what the first has yet to copy. A test restarts all three that way,
and fails under the obvious cure. Saved minutes follow the same rule, or a lost disk with a month of them could never meet 10 s.

Copies now come from both siblings, eight at a time from each, and are made and decoded on other threads. That makes a
copy cheap enough for a replica that is behind, which now takes complete ones.

Breaking the rule for minutes on purpose did *not* fail its test, which showed an older bug. A wiped replica that heard its
siblings before it had true time had started no fetch, and took having none under way for having caught up.

## A minute is added up as it goes

A minute that had just ended got no answer for 4 to 12 s on a starved machine. A thread of low priority was suspected,
but there is none. Sixty windows were decoded and added for each answer, and again to save it, and a request that came
during one answer waited for the next. Each replica now adds a window to a running sum once it is at rest. Sums for each
ten seconds would lose less when a window changes, but leave sixteen additions for the minute's end in place of about
three, and were not built.

Two windows had once been partial at a minute's turn with no fault, when all three replicas added the minute up at the same
moment. That was never reproduced, so this is its likely cure and not a proved one.

## Measurements

`experiments/replica_restarts.py`, one shard, 3 M records a second, on loopback. The machine was starved: a load average
of 70 to 88 on the 24 cores in use, and in the last run a replica's main thread waited 47 s to run for 25. The first two
columns ran at the same time. Each is one run.

| | 0.2.0 | with these changes | the same, alone |
| --- | --- | --- | --- |
| ready after a restart on its own disk | 50.7 s | 11.8 s | 5.1 s |
| on an empty disk | over 60 s | 13.2 s | 10.7 s |
| beside a dead sibling | 9.1 s, after the load had ended | 36.9 s | 15.2 s |
| 503s for the current minute, with no fault | 10 of 84 | 0 of 123 | 0 of 197 |
| the slowest of those requests | 9.6 s | 8.9 s | 4.5 s |

So a starved shard still answers slowly for a minute, since its windows keep changing and must be summarised again. And
beside a dead sibling everything must still be copied first.

On separate machines, a soak of 655 s at the carrier load on three sites (seed 9101, 76 faults, a power cut and a site cut)
then had no 503, no stale answer and no restart of over 10 s. A second (seed 9103), on a later build, had two shards
overloaded for minutes, with two 503s and a restart of 10.1 s. The checker's `busy-minutes` and `full-disks`, which had found the
unanswered minutes, passed with seed 9301 on the shared machine, whose load average was 117 as they ended.

One more cause of silence showed with a replica held to a part of a core. Its connections share its thread, and ran only
when its inbox was empty or after 128 rounds, so answers and keepalives waited. It now yields whenever a round leaves
input behind. With a tenth of a core and a sibling paused, that took the 503s from 10 of 58 requests to 4 of 64, in one
run each. No test covers it, since simulated time does not pass while a replica works.
