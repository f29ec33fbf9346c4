# An ordered step that ran out took the flood's own step with it

**Found by** an independent, model-run test of the connectors.

**How it showed.** A flood was blackholed for its size, and an operator also ordered a blackhole for 10 s. At its end the route was withdrawn for 0.4 s, and in a pause for good.

**Cause.** A rule has one step. If that equalled the ordered one, nothing said how far the flood had brought it.

**Fix.** The ledger notes the step that a flood has earned. While a step is ordered, the rule is also judged as it would be without it, so that note goes up and down as the step would.

**Cost.** A ledger's notes have one more field. A rule from 0.6.0 earns its step again in the seconds after the upgrade.

**Tests.** `an_ordered_step_that_runs_out_leaves_just_the_step_that_its_flood_has_earned` has floods that grow, stay and shrink under the order.

## What remains

Usual traffic could [earn an ordered blackhole's step](usual-traffic-held-a-blackhole.md), which was a bug of its own.
