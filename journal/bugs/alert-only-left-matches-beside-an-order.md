# `alert_only` left a flood's matches beside an order

**Found by:** An independent, model-run test of nested rules, covers and the budget.

**How it showed:** After a row became `alert_only`, an automatic match went on dropping in a rule that also had an operator's order.

**Cause:** A new plan ended whole automatic rules, and passed over any rule with an order.

**Fix:** Such a rule now loses its automatic matches, and keeps its orders.

**Test:** `alert_only_ends_a_floods_matches_beside_an_order` in `crates/control/rules/tests/lifecycle/expiry.rs`.
