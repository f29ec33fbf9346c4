# A diverted rule is installed while its flood passes to an inner row

This bug is open, and no fix has been tried.

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** A /46 had `divert = yes`. A /48 inside it had not, and held one never-block address, so its filter needed more routes than the budget of 60. The rule said `installed`, and the router passed UDP to the inner row, in every run. With a budget of 3,000 it was dropped.

**Cause.** `Speaker::lack` takes a redirect for the whole filter, so it ignores the missing routes of pieces that no redirect covers. The redirects also get their places before the filter's pieces beyond its share.

**Test.** `edges/diverted_rule_is_installed_without_its_inner_rows_filter` is expected to fail.
