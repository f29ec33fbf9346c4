# Controllers in a storm of rules

## The problem

After 50,000 rules, a controller of 0.5.0 grew past 5 GiB, and on ten cores none of the next minute's floods was blocked.
Counting walked every rule for every edge, in the loop that answers floods, and what arrived meanwhile queued without a bound in bytes.
Counting has since moved to a task of its own. This file is about what was left on the blocking path.

## What changed

These came from reading the code. The machine was never quiet enough to time them one by one.

| before | now |
| --- | --- |
| Each commit walked all rules and all waiting floods, and so did each change that went to the nodes. | The ledger lists the targets that it has touched in the last 30 s, and its followers read that. |
| One entry of the log started or ended a whole storm. | An entry has 4,096 rules at most. |
| Each write to the edges sorted all unsent filters. | The 2,048 most urgent are kept, and the commit brings the rest. |
| With 100,000 floods waiting, a new one was dropped without a word. A test of 100,000 rules found that. | Past 200,000, another gives way, and is counted. |
| Past 4,096 reports, they went ahead of new floods. | Each queue holds 400,000 lines or 10 s. Reports take turns with floods only once they have waited 500 ms. |
| A snapshot was written every 500 entries, whatever its size. | It waits until the log has grown to match the last one. |
| Listing the rules held the decider throughout. | It lets go after every 4,096. |
| Replicas and collectors, which go through the whole set at each change, got one every 20 ms. Enforcers saved theirs every second. | Both wait in proportion to the set's size. Making them incremental would be better. |

A controller that sheds anything says so in its health, its log and a metric.

## The benchmark's own faults

**Its routers fell behind.** Their threads were counted from the background and the one heaviest flood, so one or two threads played a whole storm.
Each router also went through all floods every second, and summed its drops in a tree under a shared lock.

**False blocks with stalled routers.** One old run had 50, and its recording was not kept. Stopping the benchmark of 0.5.0 for 3 s, 2.5 s and some
shorter times gave two, where a single stop of 2 s had given none. Both were real floods at twice their limits. The truth follows a flood only for its first
seconds, the routers had skipped those, and the judge took the flood to be followed from its late onset. The first guess, a backlog of sFlow that
was taken for a flood, was wrong for these two.

**Counts above the truth.** The same run had five, all of one host in one window that was open and named a delayed router. A stalled sFlow agent's samples count when they
arrive, and the truth has them when they were due. A disturbed window may hold its neighbour's records, so the judge now holds each stretch of
them to its total. The command that first showed a high count did not show one again.

## Measured

These are single runs of `floodwall bench --preset storm` on a quiet machine with 32 cores. No answer was false or out of bound.

| victims | the largest controller (MiB) | three controllers' cores | bystanders, median / longest (s) | victims (s) |
| --- | --- | --- | --- | --- |
| 20,000 | 392 | 1.8 | 0.54 / 0.95 | 0.43 / 2.1 |
| 50,000 | 1,174 | 4.4 | 0.68 / 11.7 | 2.2 / 9.2 |

So the controllers stay up, and no flood is missed. The late ones waited for [the replicas](replicas-under-load.md), which each had a whole core in use.
[The manual](performance-0.6.0.md#overload) has later runs. One has 100,000 victims, where the controllers also stay under 2 GiB.
