# The lanes of a collector

## The problem

A collector cost 860 ns a record at [the whole carrier](where-the-time-goes.md). About half of that came after a record had its place in time, and was spread over a dozen functions.

## Method

The example `collector_costs` plays seven of the whole carrier's routers into one collector's core, with the watches and rules of its thousand floods, and empties the processor's caches before each tick. Its profile has the same order as a real collector's. Each figure below is a function's nanoseconds a record under `perf`, in an optimised build without LTO. The machine was so busy that equal runs differed by a fifth, so only large differences mean anything.

## What each change gained

| change | before | after |
| --- | --- | --- |
| Attributions come from the alarm lane. Every record used to wait a second in a queue, and was then looked up in a table for each length of rule. A new rule now reads its last second from the records that are kept anyway. | about 50 | about 5 |
| Watches, rules and totals share one table, and a rule's first selector lies in its entry. | 85 | 65 |
| A specimen is written once, into the band in which it will end, and chained by subnet. It used to be moved three times. | 28 | 12 |
| A prompt and small sample is placed with one branch, and a log compares a sample's times with its second's. | 35 | 29 |
| The sort fetches each bucket's next line ahead. | 11 | 7 |
| With dual export, a log's routes are looked up in batches. Each subnet used to wait for memory by itself, which was also 30% of a collector with 500,000 rows. | 162 | 45 |
| With dual export, a source that is kept apart is logged at once, and not copied first. | about 50 | about 19 |

Rules also reach the collector as changes, where it used to read the whole set three times, five times a second.

No whole figure for these lanes has been taken on an idle machine. Their functions add up to about 430 ns before and 250 after. On real processes, at 0.035 of the carrier, one run each gave three collectors 0.42 and 0.32 cores, which includes the changes to decoding and to prints.

Three more changes have not been timed. The sketch keeps the routes of recent plans side by side, where one table was repainted back and forth for each long flow. A large flood's totals are found by a hint, where hundreds were searched. And replicas give the leader only the links that are near their share, which `experiments/link_costs.py` can measure.

## What failed, and wrong guesses

- **Drawing by skips.** Signs and specimens were taken to be rare. At the carrier's limits and rates, over half of the unwatched records give one, so there is nothing to skip.
- **Chaining a specimen as it is written** cost 10 ns, since everything waited for the table's line. In a loop of its own at the end of the tick it costs 2.5.
- **Adding a tick's like records up before their totals and attributions** gained nothing on this load: 62 ns before, and 56 after. A large flood's records become a few, but a thousand small floods have one record each in a tick, and their cache misses were the cost. It was kept, because it took the totals out of the loop over records.
- **A narrower packed record.** A batch stays in the nearest cache whatever its width, and every narrow field needs a second way for the records that do not fit. It was not built.
- **A shape made only when it is needed.** Marks and specimens need it for four records in five. It was not built.
- The bound on waiting attributions counted each tick's part of a sum, so a few hundred floods at one collector had their seconds sent early and in pieces. An independent check found that. The parts are now merged first.
- A test of eight carpets failed, and seemed to show that blocks had become slower. With thirty draws of signs, the old code took 806 ms for that carpet in 27 and the new in 29, and both took 746 ms otherwise. Of 48 carpets, 44 took the same time in both.

## What stands in the way

| part | ns | why |
| --- | --- | --- |
| records inside targets | 65 | About 300 instructions for each, and three cache misses for each small flood in each tick. |
| routes, signs, specimens and keeping | 60 | Half is misses in the table of routes, which has 16 bytes for each range. |
| class and shape | 38 | About 250 instructions, with no miss and no branch. |
| the sketch | 45 | A sort and a pass for each second. |
| placing and filtering | 25 | |

The first and the third are instructions on one record at a time. They would fall by much only if the decoder gave columns, so that eight records could share each instruction. With flow caches, long flows add about 55 ns in the sketch's runs, and their parts add to the totals. A run is also cut at every new plan, so with a plan each second it is [sent once for each of its seconds](what-is-left-of-a-collector.md).

One difference is unexplained. In that run on real processes a replica got 0.09 sums a record where it had got 0.02, and took 188 MiB where it had taken 135. That is about what the load's one carpet would send as exact sums, as a blocked carpet should unless a replica has been behind. The collector's profile agrees, and shows totals in use for the other floods. Why the older program sent fewer in three runs was not traced. Its replicas may have been behind on their three crowded cores.
