# A report claimed filtering that never was, and named another customer

Independent, model-run tests of the API and of the screens found these.

**How it showed.** With every enforcer dead, the report said "The edge routers filtered this traffic", and Past listed the traffic as stopped. A flood from another customer's hosts put that range in the report as a source.

**Cause.** The response was worded from the rule alone, and the source networks were copied unfiltered.

**Fix.** Only a rule that every edge confirmed is said to have worked. Otherwise the report and Past say whether any edge reported drops. A report leaves out the source networks that overlap another customer's row in the plan in force.

**Tests.** "a rule that reached no edge" and "a report names no other customer's range" in `crates/front/dashboard/tests/reports.test.js` failed before the fix.
