# A collector forgot a sampling rate that had never changed

**Found by** an independent model-run test of the core. [An earlier fix](returning-collectors-old-rate.md) had caused it.

**How it showed.** A router sent two monitors with different rates to two collectors. One restarted, and then missed a flood at five times the limit.

**Cause.** Another collector's different rates were taken for a change if its roster was new, though they had always differed.

**Fix.** They count as a change only if that collector first heard them after this one last knew its own to hold. A collector therefore renews its saved rates every 10 s, and not every ten minutes.

**Test.** `regressions/exports/split_router_loses_its_rate.py`, and `a_rate_is_forgotten_only_if_another_collector_heard_it_replaced_during_a_silence`.
