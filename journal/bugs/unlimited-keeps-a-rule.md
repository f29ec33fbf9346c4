# A limit that was turned off or raised still held a rule or a cover

**Found by:** An independent, model-run test of the controllers, and for covers one of the core.

**How it showed:** After `host_pps` was set to `unlimited`, a false block was still there 130 s later. A cover kept its old limit after any raise.

**Cause:** A rule with no chosen limit fell back to the one that it had crossed, and a cover always used that.

**Fix:** Only rules from version 0.3.0, which blocked by limits that nobody chose, keep that fallback. A cover's limit rises with the row's tightest of the same kind.

**Test:** `a_limit_that_is_turned_off_or_raised_holds_neither_a_rule_nor_a_cover` in `crates/control/rules/tests/lifecycle/account.rs`, and `regressions/rules/unlimited_never_ends_rule.py`.
