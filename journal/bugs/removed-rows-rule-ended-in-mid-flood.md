# A removed row's rule ended in mid-flood

**Found by** a model-run tester.

**How it showed.** A reseller's /25 was removed while it was blocked. Its rule counted quiet seconds at three times the subnet's limit, and ended.

**Cause.** A range that is no target of its row was held to the limit of the whole row.

**Fix.** It has the limits of all the targets around it, and so has a rule whose own level has lost its limit. The first fix took only the narrowest target's, and a tester showed that this left no limit in a row that has only `prefix_pps`.

**Test.** the two tests named `the_rule_on_a_row_that_has_gone_is_held`, `regressions/rows/widened_row_ends_its_rule_in_mid_flood.py` and `regressions/rows/removed_row_ends_its_rule_in_mid_flood.py`.
