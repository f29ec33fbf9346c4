# A rule never ended behind an active timeout of 150 s

**Found by** an independent, model-run test of the fixes to the ends of rules.

**How it showed.** After a flood of 12 s, the quiet count stayed at zero for good. 0.4.0 ended the rule.

**Cause.** Open seconds had been made to count as unknown until they settle. A window waits up to 150 s, and the controllers gave a second up after 140.

**Fix.** They keep it for 170 s. The rule then ended after 361 s, and [a second fix](open-seconds-by-their-exporters.md) brought that to 213 s.

**Test.** `a_rule_ends_though_each_second_is_shown_quiet_only_after_the_longest_wait` in `crates/control/rules/tests/lifecycle/account.rs`. The script is `regressions/rules/rule_never_ends_behind_long_timeout.py`.

**What failed on the way.** The same constant timed the return of a lifted filter, whose test then failed. That keeps its 140 s.
