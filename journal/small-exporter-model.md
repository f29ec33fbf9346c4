# A smaller model of clocks and agents, and what was taken from it

## The problem

Three releases had mended routers' clocks and sFlow agents seed by seed, and `clock/` and `queue/` had grown to 4,338 lines. A model of 1,201 lines was built in their place. It asks only headers and arrivals, never the order of flows, and keeps one number for how far an agent may be behind.

## Why it lost

No release may raise a rate of false blocks or of wrong complete windows. These are failures in 500 new seeds from 310,000,000.

| check | 0.7.0 | small model |
| --- | --- | --- |
| `three_quarters` | 0 | 0 |
| `windows` | 0 | 1 |
| `cancels` | 0 | 3 |
| `uneven_steps` | 1 | 2 |
| `cache_steps` | 1 | 0 |
| `worlds` | 1 | 6 |
| `agents` | 5 | 8 |
| `burst` | 0 | 3 |
| `wandering_scans` | 3 | 0 |

An earlier run, on other seeds, had also blocked a paused agent's only host in 333 of 500 runs, against 53. The model was not tuned further. Its false blocks in `cancels` are steps that only the order of flows shows, and caution for every such flow had missed 197 of 500 bursts. So it would need back what it had deleted. It is `experiments/small-exporter-model.patch`.

## What was carried over: uneven scans

Behind an IPFIX cache with uneven scans that had had only single packets, the first floods were often missed. The flows had left in order, so the first that left early looked like a step. The small model never asks the order, and misses none. These are caches that hide a flood, in `first_disorder`.

| rule | hide a flood | other effects |
| --- | --- | --- |
| 0.7.0 | 160 of 500 | |
| Pauses that differ by over 100 ms are scans. | 9 of 500 | For slow pauses alone, it kept a NetFlow window partial after its faults. |
| Slow pauses that differ and have shown no timer are scans. **Kept.** | 5 of 500, and 6 of 1,000 | |
| And a pause within half of the clock's blur is no fault. **Kept.** | 6 of 1,000 | `wandering_scans` fell from 4 to 1 of 1,000. |
| And a front that falls back after a leap is not late. **Kept.** | 7 of 2,000 | |
| A timer is forgotten when its pauses stop fitting, in place of the last. | 7 of 2,000 | One more false block in 2,000 `cancels`. |
| Every sign has half a pause of leeway, in place of the second rule. | 5 of 2,000 | One more false block in 2,000 `cancels`. |

Turning a delay's 275 ms of slack into caution was also tried, for two seconds at a worth of 20 that are missed in a delay (seed 17212). It did not bring that block back, so the slack was not the cause, and it was left.

## One fault at a time

`:single` keeps one fault of each mix, and shortens a step that whole seconds could hide to 0.6 s. On 2,000 seeds of each of five checks, from 330,000,000, two failed.

- A cache on a timer, whose flows were two seconds out of order, still counted as ordered. A step of 594 ms got no caution. A front that is late in such disorder now gives it. One more of 150 steady caches has caution for that.
- An agent with an uptime in whole seconds showed a delay only in its first datagrams. The partial time now runs on by the lateness that was proved.

Faults of earlier seeds were also played alone. Three did harm alone, all behind an agent with 20 samples a second, whose silence of half a second is as likely idle. An independent check would not excuse them, since their twins are owed no block. Such a silence now gives 330 ms of caution, which a burst bears, and the two false blocks are gone. On 2,000 seeds each, `idle` and `burst:sflow` missed no more than before. A longer silence equals a flood, and is in the manual.

## The result

These are failures in 2,000 seeds from 400,000,000, with the same test of chance on both sides.

| check | 0.7.0 | now |
| --- | --- | --- |
| `three_quarters`, `windows`, `worlds`, `cache_steps` and `uneven_steps_with_no_twin`, each with `:single` | 0 | 0 |
| `three_quarters`, `windows`, `nine_tenths`, `cancels`, `agent_stalls`, `two_seconds`, `burst` | 0 | 0 |
| `uneven_steps_with_no_twin` | 20 | 20 |
| `cache_steps` | 1 | 1 |
| `worlds` | 11 | 11 |
| `starved`, of 1,000 | 77 | 77 |
| `rationed` | 190 | 162 |
| `rationed_crowd` | 552 | 1 |
| `first_disorder` | 706 | 5 |
| `wandering_scans` | 19 | 1 |
| `idle` | 1,127 | 4 |

`worlds::table` on seeds 5,000,000 to 5,000,149 has the same false blocks and wrong windows in all 35 rows. Three of its counts of missed sFlow floods rose by one.

## What remains

The misses and wrong windows that were left have been [traced and ended](last-exporter-faults.md).
