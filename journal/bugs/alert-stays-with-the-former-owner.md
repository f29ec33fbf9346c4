# An alert stayed with its target's former owner

**Found by** an independent, model-run test of clients, tokens and reports.

**How it showed.** After a /24 went from acme to bolt, acme's token showed bolt's live traffic and limit, and bolt's showed no alert.

**Cause.** A new plan renamed the customer of rules, but not of alerts.

**Fix.** An alert goes with its target as a rule does, and hooks are told. A customer sees a rule or an alert only while the plan in effect gives it the target.

**Test.** The seeded test in `crates/front/floodwall/tests/tenants/`, and `an_alert_goes_to_the_next_owner_of_its_target_and_hooks_are_told_so_without_the_earlier_flood` in `crates/control/rules`.
