# An order by consent erased a forced one

**Found by:** An independent, model-run test of nested rules, covers and the budget. It was a lead from reading the code.

**How it showed:** A responder repeated an admin's forced blackhole. When the row withdrew its consent, the blackhole ended.

**Cause:** Two orders for one step counted as the same, whether or not they were forced.

**Fix:** They are different orders, and each has its own end.

**Test:** `an_order_by_consent_does_not_erase_a_forced_one` in `crates/control/rules/tests/lifecycle/escalation.rs`.
