# A rule takes another protocol after nearly every node restarts

**Found by** the seeded simulator, in [the final check](../final-check-0.7.0.md#seeds).

**How it shows.** In seed 870272, nine nodes restart 0.4 s into a SYN flood on a /24, and its rule also matches UDP.

**Cause.** It has not been traced.

**Fix.** None was tried.

**Test.** `known_issue_a_rule_after_a_restart` is expected to fail.
