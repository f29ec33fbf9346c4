# A flood on an address with an order was in no incident

**Found by** a model-run tester.

**How it showed.** A customer's incident had two attacks of three, and half of their peak, since one host already had an operator's rule.

**Cause.** An attack took its incident from its rule, and an operator's rule has none.

**Fix.** A proved flood on such a rule joins its customer's incident, and so pages.

**Test.** `a_flood_on_a_target_that_has_an_order_joins_its_customers_incident`.
