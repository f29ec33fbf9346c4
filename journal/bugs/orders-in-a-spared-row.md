# Orders that reach a spared row were refused, or misdescribed

**Found by** a model-run tester.

**How it showed.** A plain block of a /24 spared its customer's inner row, which has a rate limit. A later order for one port was refused as already met, though it would have reached that row. Given in the other order, `explain` said that the row's addresses were wholly blocked.

**Cause.** The test for a needless order, and the rule's listing, both ignored how far an order reaches.

**Fix.** An order that reaches further is not needless. A rule lists its `only_ordered` rows, and `explain` gives the matches that act at its address.

**Test.** `edges/order_is_refused_as_met_in_a_spared_row` and `edges/rule_claims_a_row_that_it_spares`.
