# Splitting a row ended an operator's rule unsaid

**Found by** a model-run tester.

**How it showed.** A /24 with a standing order was written as two /25s. The filter left every edge, and neither `plan diff`, `reload` nor the audit log said so.

**Cause.** Only a sync looked at what a plan would do to the rules.

**Fix.** One function names the orders that a plan ends or hands over. Every change's answer and dry run has them as `orders`, a sync needs them confirmed, and the audit log gets an `end-order` or a `pass-order` for each.

**Test.** `the_audit_log_has_each_order_that_a_change_hands_over_or_ends`, and `regressions/rows/split_row_ends_an_operators_rule_unsaid.py`.
