# An ordered step that ran out took the flood's own step with it

**Found by** an independent, model-run test of the connectors.

**How it showed.** A flood was blackholed for its size, and an operator also ordered a blackhole for 10 s. At its end the route was withdrawn for 0.4 s, and in a pause for good.

**Cause.** A rule has one step. If that equalled the ordered one, nothing said how far the flood had brought it.

**Fix.** The ledger notes the step that a flood has earned. While a step is ordered, the rule is also judged as it would be without it, so that note goes up and down as the step would.

**Cost.** A ledger's notes have one more field. A rule from 0.6.0 earns its step again in the seconds after the upgrade.

**Tests.** `an_ordered_step_that_runs_out_leaves_just_the_step_that_its_flood_has_earned` has floods that grow, stay and shrink under the order.

## What remains

An independent, model-run test of recent fixes found that a blackhole of 10 s was still there 68 s after its end (5 of 5 runs). The flood had 190 pps, the usual traffic 140, and `blackhole_pps` was 280. With no order, a flood that shrank to 130 or 190 pps kept its blackhole too (3 of 3). Both were so before this fix.

By the code, the rule is judged as a filter on seconds in which the blackhole hit everything, so usual traffic earns the step. No fix has been tried. `edges/ordered_blackhole_never_ends` is expected to fail.
