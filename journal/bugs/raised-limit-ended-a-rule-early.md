# A raised limit ended a rule six seconds early

An independent, model-run check of clients' requests under faults found this.

The rule ended 54 s after the new limit took effect.

Seconds were judged by the newest plan, which is committed six seconds ahead.

Rules, alerts and totals are now judged by the plan of each second.

The test is `seconds_before_a_raised_limit_takes_effect_are_judged_by_the_old_one`.
