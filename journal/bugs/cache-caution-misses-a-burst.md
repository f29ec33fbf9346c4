# A steady cache's short flood was missed

**Found by** the timed scripts, in [the final check](../final-check-0.7.0.md#scripts).

**How it showed.** Behind a faultless IPFIX cache that is scanned about once a second, one of sixteen short floods was missed in every run. It was 1.5 times a limit for one second. 0.6.0 blocked it.

**Cause.** It was not the [caution against unshown steps](../unshown-steps.md), as was first thought. A replay of the script showed that the cache was known to keep no order, and that this lapsed after about eight seconds, although its flows still left over a second out of order. Uneven scans had hidden the signs that renew it. When a flood of lasting flows then ended, the newest flow was a second older than before, which passed for a step back. The next flood got 275 ms of slack and 475 ms of caution, which left 0.85 times its limit. Where the knowledge lapses is a matter of luck, and [a longer memory](wandering-scans-hid-bursts.md) had moved that moment.

**Fix.** Once a cache has shown, any flow that leaves over a second out of order under a punctual header shows it again.

These are the script's floods behind 500 seeded caches, so 8,000 in all.

| rule | missed among the first five floods | among the other eleven |
| --- | --- | --- |
| 0.6.0's judgement of order, with no caution | 455 | 126 |
| before | 284 | 92 |
| such a flow renews it for four seconds only | 284 | 15 |
| **such a flow counts as any other sign** | **284** | **0** |

**Cost.** None showed. On 2,000 seeds from 171,000,000, as many failed before as after in each of `uneven_steps` (12), `cache_steps` (1), `cache_burst` (1), `wandering_scans` (15) and `burst:ipfix` (3). None failed in `cancels`, `cache_nine_tenths`, or the IPFIX mixes of `three_quarters`, `nine_tenths` and `windows`.

**Tests.** `floods_that_first_put_a_cache_out_of_order_are_blocked` and `routers/caution_costs_a_cache_no_flood`.

## What remains

The table's first column is of a cache that has had only single packets. [Uneven scans now show a cache](../small-exporter-model.md#what-was-carried-over-uneven-scans), which leaves 5 of 2,000 in place of 706.
