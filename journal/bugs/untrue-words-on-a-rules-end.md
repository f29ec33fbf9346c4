# A rule's end and an alert's limit were told wrongly after a reload

**Found by** an independent, model-run test of the screens, and by reading the code.

**How it showed.** A rule that ended because its limit had been raised said "the flood was over". An alert whose limit a reload had returned to a built-in one showed the old limit until it ended.

**Cause.** One text served every end on quiet. And the branch that keeps version 0.3.0's rules on the limit that they crossed took in alerts too.

**Fix.** The text is "its traffic stayed under the limit". An alert shows the plan's limit. Its `crossed` stays the limit that was crossed.

**Tests.** The last two in `crates/control/rules/tests/lifecycle/account.rs`.

`Lifting::was_lifted` was looked at too. Nothing reads it, but the stored rules of both released versions have it, so it stays.
