# Thin flows got 0.85 times a limit blocked

**Found by** an independent, model-run test with real softflowd.

**How it showed.** Even traffic in 2,400 lasting flows was blocked as it began, in 10 of 17 runs.

**Cause.** Spreading a flow moves its first and last packets inwards, so flows that are cut together heap up.

**Fix.** A proof must hold in [three readings](../thin-flows.md) of such flows. A first fix by caution left paced flows of two packets blocked.

**Test.** `under_nine_tenths_of_a_limit_in_thin_flows_is_not_blocked`, `one_routers_old_heap_of_thin_flows_adds_nothing_to_anothers_traffic`, `routers/paced_thin_flows_still_block` and `exports/thin_flows_block_an_innocent_host`.
