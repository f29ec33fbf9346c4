# A list that only split a prefix ended an operator's rule

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A list gave a customer its /24 as two /25s. The sync exited 0, and the filter on the /24 went.

**Cause.** The row was replaced by two, and a rule needs one row that holds its target.

**Fix.** A row stays if narrower prefixes fill it, and its customer gets all of it but other customers' rows. The first fix overlooked those rows, as a second independent test showed with a /22 that had another customer's /24 inside it.

**Test.** `a_list_that_gives_no_address_another_owner` and `a_row_that_is_split_around_another_customers` in `crates/base/config`.
