# An unrelated flow cache held alerts, and rules that were committed late

**Found by** an independent, model-run review of the changes to the ends of rules, twice.

**How it showed.** Beside a router with a timeout of 1,800 s, which never carried the flood, an alert was still there after 100 s. And when the leader died as a flood began, an unrelated timeout of 60 s kept its rule for 121 s.

**Cause.** Collectors name a flood's routers only once it has a committed rule. An alert never has one, and by a late commit the provisional filter has hidden the flood. With no router named, any of the collector's might have carried all of it.

**Fix.** The alarms that prove a flood already say which stream each sum came from, and whose that stream is. A replica now notes routers' peaks from them, wherever it notes collectors' peaks. An alert waits for the routers that brought a tenth of its traffic. Whatever no router is named for still counts for all of them. So does a flood without a rule that comes through over 32 routers, whose names a storm could not afford.

**Tests.** `a_flood_that_is_hidden_before_its_rule_is_committed_...` and `a_flood_without_a_rule_is_unseen_only_behind_its_own_routers` in `crates/shard/aggregator/tests/shard/awaited.rs`, each with the flood's own router as the slow one too. `late_commit_lets_unrelated_cache_hold_rule.py` and `unrelated_flow_cache_holds_an_alert.py` in `regressions/rules/` now end after 63 s and 61 s.

**What is left.** A cache that has exported nothing of a flood yet looks like one that does not carry it. If the flood's prompt part stops, its alert can end before that cache's first record, which then raises a new one.

**What is still open** is shown by `known_issue_an_alert_waits_...` and `known_issue_an_alert_whose_...`.
