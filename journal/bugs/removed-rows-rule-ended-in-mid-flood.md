# A removed row's rule ended in mid-flood

**Found by** a model-run tester.

**How it showed.** A reseller's /25 was removed while it was blocked. Its rule counted quiet seconds at three times the subnet's limit, and ended.

**Cause.** A range that is no target of its row was held to the limit of the whole row.

**Fix.** It has the limits of the narrowest target around it, which here is its subnet.

**Test.** `the_rule_on_a_row_that_has_gone_is_held_by_the_limit_of_its_subnet`, and `regressions/rows/removed_row_ends_its_rule_in_mid_flood.py`.
