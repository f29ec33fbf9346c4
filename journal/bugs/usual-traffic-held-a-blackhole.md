# Usual traffic earned and held a blackhole

**Found by** an independent, model-run test of recent fixes.

**How it showed.** A flood had 190 pps, the usual traffic 140, and `blackhole_pps` was 280. A blackhole that was ordered for 10 s was still there 68 s after its end (8 of 8 runs). With no order, a larger flood that shrank to 190 pps kept its blackhole too.

**Cause.** A flood's size is what the rule hits, and a blackhole hits everything.

**Fix.** A blackholed second is sized by the rule's own matches. The lower bound is what the export shows them to hit, or the drops beyond the target's loosest limit. The upper bound leaves out what the export shows them to spare, but no more than a limit that the flood has crossed, so a flood that changes its shape under the blackhole still holds it. Nothing is left out if the replicas report no hit, or lack a sender.

At first every second of a rule that is now a blackhole was sized so, even the filtered ones that had earned the step. An independent, model-run test of the fix found that a growing hidden flood then had its blackhole withdrawn two or three times in 3 s. Only the seconds that had the blackhole count now, and `a_hidden_flood_that_has_just_grown` holds that.

**Cost.** A hidden flood that grows under an ordered blackhole earns that step only one limit's worth later. If it is in between, it is filtered at the order's end, and steps up by its own counter five seconds later.

**Tests.** `usual_traffic_that_an_ordered_blackhole_drops`, `a_blackhole_steps_down_by_what` and `edges/ordered_blackhole_never_ends`. `a_blackhole_stays_while_what_its_matches_spare` holds the other side.

## What remains

At first the usual traffic of the flood's own protocol was taken out of the counters too. The same test of the fix found that a blackhole then came and went every 41 s at a full FlowSpec edge, whose filter drops and counts the whole protocol. That part was undone, and a diversion's counters had the same trouble.

It is back now, since edges say which of their counters are that coarse. Those, and a diversion's, raise a step only by what is beyond the target's limit, as a blackhole's do. `a_blackhole_steps_down_though_its_counter_holds` and `usual_traffic_that_a_full_edge_drops` hold that. The cost is that a hidden flood under a diversion is blackholed one limit's worth later.

If the drops are not exported, a flood of 190 beside a usual 140 posts the same count as a flood of 330. The rule then takes no step either way, which `a_count_that_may_hold_usual_traffic` holds. The same goes while a router is silent, or beside a second edge that counts drops and cannot blackhole, since the export then does not say whose packets a counter holds.
