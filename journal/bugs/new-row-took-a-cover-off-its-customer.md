# Another customer's new row took a cover off a flooded address

**Found by** a model-run tester.

**How it showed.** A cover stopped a flood in acme's inner /26. Another customer got a /23 around that, and the flood passed for as long as the budget was spent.

**Cause.** A rule spared the outermost foreign rows whole, with its own customer's rows inside them.

**Fix.** The narrowest row decides for each address, at the controllers and the edges alike.

**Test.** `a_rule_spares_another_customers_row_but_not_its_own_customers_inside_that`, and `regressions/rows/new_row_takes_a_cover_off_its_own_customer.py`. The property test of edges now asks for the longest match too.
