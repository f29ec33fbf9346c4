# A retirement trusted a collector that the same reload moved

**Found by** a model-run tester.

**How it showed.** One reload retired a router's first collector and replaced the machine of its second. It needed no `--allow-removal`, and the router was then unheard.

**Cause.** The check knew collectors only by name.

**Fix.** A collector whose address or key a plan changes stands in for nobody in that plan's check, in the API and in the log alike. Replacing a machine by itself needs no confirming, as before.

**Test.** `a_stand_in_that_the_same_plan_replaces_is_not_relied_on`, and `regressions/ops/retirement_trusts_a_collector_that_is_replaced.py`.
