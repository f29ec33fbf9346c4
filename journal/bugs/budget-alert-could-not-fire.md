# The budget's alert could not fire for ordinary floods

An independent, model-run test of the API and the command line found it. With 18 rules of 20 and twelve floods unblocked for lack of room, the expression of FloodwallRuleBudgetLow was false.

**Cause.** It wanted over nine tenths of the budget, and ordinary floods stop at exactly that. Its own test pinned 2,700 of 3,000 as silent.

**Fix.** It fires above eight tenths, before rules are merged. A threshold of exactly nine tenths would come and go, because a cover frees places.

**Test.** monitoring/alerts.test.yml now wants the alert at 2,700, and failed with the old rule. The script is regressions/api/budget_alert_never_fires.py.
