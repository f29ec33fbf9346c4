# A list that only split a prefix ended an operator's rule

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A list gave a customer its /24 as two /25s. The sync exited 0, and the filter on the /24 went.

**Cause.** The row was replaced by two, and a rule needs one row that holds its target.

**Fix.** A row stays if its customer's narrower prefixes fill it.

**Test.** `a_list_that_gives_no_address_another_owner` in `crates/base/config`.
