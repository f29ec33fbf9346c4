# A faultless cache with wandering scans hid nine bursts in a row

**Found by** an independent, model-run test of IPFIX caches.

**How it showed.** Behind one of eight caches with scans 0.8 to 1.2 s apart, nine bursts of 1.5 times a limit were missed.

**Cause.** There were two. A scan that came sooner than the last few was taken to have beaten its timer, which shows a path that is catching up, though the router had never kept a timer. And that its flows leave in no order was forgotten after five seconds, while lasting flows show that only once in each active timeout.

**Fix.** A burst is early only once six pauses in a row have kept one period to within 100 ms. A cache's disorder is remembered for as much longer as it holds flows.
Of 400 seeded caches, 29 hid a burst before, 12 with the first change alone, 20 with the second alone, and 2 with both.
That left 16 of the 1,000 below. In those that were traced, a young cache's first long pause passed for a stall. So until a timer has shown, a scan may also be late by one usual pause.

**Cost.** These are 1,000 other seeds of each check, from 160,000,000.

| runs | before | after |
| --- | --- | --- |
| wandering scans that hide a burst | 74 | 7 |
| steps behind uneven scans that make 0.75 times cross | 10 | 11 |
| steps in caches of all kinds that do so with no twin | 2 | 2 |
| steady caches with caution | 151 | 153 |
| false blocks or wrong windows in IPFIX mixes, and steps beside a fault | 0 | 0 |

The 7 that remained were [later brought to 1 in 2,000](../small-exporter-model.md).

**Tests.** `bursts_are_blocked_behind_a_cache_whose_scans_wander` and `routers/uneven_scans_hide_bursts`.
