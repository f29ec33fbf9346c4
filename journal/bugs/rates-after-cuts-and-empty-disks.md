# A collector keeps a replaced rate, or forgets a good one

**Found by** an independent, model-run test of the fixes. It is open, and no fix has been tried.

**How it showed.** A host at half of its limit was blocked when a router's new rate was announced 1 s into a cut, or while its collector was also cut off from the nodes. And a restarted collector forgot an unchanged rate, so that a flood at five times the limit passed, when another on an empty disk heard its own, different one. Only the last is new since 0.6.0.

**Cause,** by reading only. `forget_missed_rates` runs only when a roster changes, and does not remember a silence once records arrive again. A rate's `since` is the same for one that is first heard as for one that changed.

**Test.** In `exports/`, `rate_changed_early_in_a_cut`, `isolated_collector_keeps_an_old_rate` and `unchanged_rate_is_forgotten`.
