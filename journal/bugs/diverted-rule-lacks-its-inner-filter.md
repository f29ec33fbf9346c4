# A diverted rule is installed while its flood passes to an inner row

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** A /46 had `divert = yes`. A /48 inside it had not, and held one never-block address, so its filter needed more routes than the budget of 60. The rule said `installed`, and the router passed UDP to the inner row, in every run. With a budget of 3,000 it was dropped.

**Cause.** `Speaker::lack` takes a redirect for the whole filter, so it ignores the missing routes of pieces that no redirect covers. The redirects also get their places before the filter's pieces beyond its share.

**Fix.** A redirect stands for a piece only if it takes all of it, and no rate limit there comes first. A test against a model router found 603 of 17,013 random `installed` rules that were not honoured, and now finds none.

**Tests.** `a_rule_is_installed_only_if_the_routers_do_what_it_asks` and `edges/diverted_rule_is_installed_without_its_inner_rows_filter`.
