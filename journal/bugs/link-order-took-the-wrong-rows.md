# An order for a link took the wrong rows, or more when it was repeated

**Found by** a model-run tester.

**How it showed.** Behind a flow cache an order promised a third of the link's speed and left it at 120%. Another took a row whose traffic went to a never-block address, and dropped nothing. A customer with `unlimited` limits was missing from the warning and from `describe`. A repeat under one `Idempotency-Key` gave another customer a rule. A match with a rate limit was reckoned as a drop, and matches with sources of both families fitted no row.

**Cause.** Rows were weighed by detection's specimens, which are drawn by limits and counted when they arrive. The rows were chosen afresh at each try, and only each row's own order had a key.

**Fix.** [Links have specimens of their own](../link-specimens.md), and an order leaves out those that no rule would drop. One row is ordered last, under the request's own key, which so says that the order is whole. A repeat then lists the rows that have the matches, and otherwise finishes the order. Marking it by the first row left an order half made when its controller died, as a second tester showed. Rows that were refused count as no relief. A row with no limits gives specimens as if it had high ones, and no signs.

**Test.** `long_flows_that_are_exported_together`, `a_row_with_no_limits_is_drawn_from_too`, and in `regressions/api` the three scripts on links' orders and `unlimited_customer_is_invisible`.
