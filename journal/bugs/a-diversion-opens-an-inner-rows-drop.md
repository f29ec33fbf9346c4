# A wide diversion turned an inner row's drop into a rate limit

An independent, model-run test of the latest fixes to edges found this. The fix for wide diversions caused it, and no release has it.

A /20 was diverted, and a /24 inside it had not opted in. The /24 had a rule that drops everything, and the /21 around it a UDP rate limit. The router passed UDP to the /24 up to that limit, while every rule said `installed`.

The route that spares an undiverted row hides all wider routes, so those are repeated at the row. They gave way to each other, but not to the rule on the row itself. Routers try a route for one protocol before a route for all, so the repeated limit won.

Now any route gives up the classes that a stricter filter on its own destination takes. That is done after the routes are counted, so that a wide filter's count does not depend on the filters inside it, whose end would otherwise raise it.

The seeded test of nesting checked only the number of routes. `however_filters_and_diversions_nest_traffic_meets_the_strictest_filter` now asks what a router does with each class of traffic under 3,000 nests with diversions. It failed before the fix. The script is `edges/diversion_opens_an_inner_rows_drop`.
