# A host was blackholed under `alert-only`

An independent, model-run test of edges, hooks and alerts found this.

A rule had an operator's match and a flood's. After the plan became alert-only, the flood grew and the host was blackholed.

A step up looked at the pause, and not at the plan.

It now needs a plan that allows an automatic rule on the target.

The test is `a_flood_on_an_operators_rule_takes_no_further_step_once_the_plan_is_alert_only`.
