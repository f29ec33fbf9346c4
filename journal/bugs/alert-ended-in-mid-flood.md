# An alert ended while its flood went on unseen

**Found by** an independent, model-run test of the core.

**How it showed.** Behind a 90 s timeout, an alert ended after 61 s, and the flood had neither rule nor alert for 29 s. A second test saw the same with the collector cut off for 66 s (`regressions/history/alert_ends_while_its_collector_is_away.py`).

**Cause.** Replicas read only targets that have rules, so an alert was quiet whenever no crossing came, even if none could.

**Fix.** Each second, a replica names the proved floods without a rule whose next long record is not due yet, or whose collectors are missing (`aggregator/src/unruled.rs`). That restarts the alert's count. A replica speaks even when it has none to name, and a shard of which none is heard holds its alerts too. It also keeps [an uncommitted filter](uncommitted-filter-leaves.md).

**Tests.** `crates/control/rules/tests/lifecycle/unseen.rs`, `a_flood_without_a_rule_is_unseen_...` in `crates/shard/aggregator/tests/shard/awaited.rs`, and `regressions/rules/alert_ends_in_mid_flood.py`.

**The price.** Collectors name a flood's routers only once it has a rule, so an alert waited for the slowest router of its collectors, until [the alarms named them](routers-of-a-flood-without-a-rule.md). Reading every alert like a rule was rejected, since a storm can raise a hundred thousand.
