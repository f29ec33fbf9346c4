# Flows whose packets come in trains get 0.85 times a limit blocked

**Found by** an independent, model-run test of the fix for [thin flows that heap up](thin-flows-heap-up.md).

**How it showed.** Behind a router that sends its whole cache every 5 s, even traffic was blocked if each flow had two trains of packets in a cut. So it is in 0.6.0.

**Cause.** The packets lie at the flows' ends, and every reading moves some of them towards the middle.

**Fix.** There is none. A [fourth reading](../thin-flows.md#a-fourth-reading-not-kept) missed floods that are owed a block, and one such flood [sends the same records](../thin-flows.md#trains-equal-a-flood).

**Tests.** `flows_that_come_in_trains_equal_even_ones_which_are_blocked` holds that side. `a_flood_that_rises_and_falls_is_blocked` and `a_burst_is_blocked_that_needs_the_thin_flows_beside_it` guard any further attempt.
