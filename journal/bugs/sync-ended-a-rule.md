# A prefix that flapped in a list lost its filter

**Found by** a model-run evaluation of an operator's daily work.

**How it showed.** A flooded prefix left a synced list for one run. The sync exited 0 and withdrew the filter, and its dry run did not mention the rule. An alert on such a prefix counted quiet seconds, and ended as "its traffic stayed under the limit" 30 s before its flood did.

**Cause.** A sync asked for confirmation only by how the list looked, and not by what it would do. And an address with no row has no traffic, which the quiet count took for none.

**Fix.** A sync tries its plan on a copy of the ledger, so no second function says which rules a plan ends. It names those rules and the tokens that would be revoked, and needs `--allow-removal` for them. A plan that has none of an alert's addresses ends it at once, as no longer measured.

**Tests.** `a_sync_ends_no_rule_and_revokes_no_token_until_that_is_confirmed` and `an_alert_whose_address_leaves_the_plan_ends_as_no_longer_measured`.
