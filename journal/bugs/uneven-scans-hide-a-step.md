# A step back behind uneven scans got 0.75 times a limit blocked

**Found by** seeded runs of simulated IPFIX caches.

**How it showed.** The limit was crossed after 57 of 500 steps.

**Cause.** The crowded flows left before a whole-second header showed the step, and were believed.

**Fix.** They get [as much caution as a burst bears](../unshown-steps.md). Steps of about 0.9 s or more remain a known issue.

**Test.** `a_step_back_that_uneven_scans_hide_blocks_nobody`.
