# A flood that was blocked by hand was two attacks

**Found by** an independent, model-run test of clients. One of the operator's tools found the wrong day.

**How it showed.** A report had two attacks for one flood in an alert-only row, one of them not blocked. A flood under a standing rule was listed under the day on which the rule was made.

**Cause.** The alert and the rule each have a record, and no incident joins them. A report's line was dated by the earlier of the flood and the rule.

**Fix.** A period's report joins an operator's rule to the alert that it replaced, if the flood went on. Each line is dated by its flood.

At first the two were joined only if both began in the period. An independent, model-run test of the fix showed that consecutive periods then did not add up. They are now joined first, and the attack belongs to the period of its onset. A past period's report therefore reads the later records' heads too.

**Test.** `flood_blocked_by_hand_is_two_attacks.py`, `periods_do_not_add_up.py` and `flood_under_a_standing_rule_is_in_no_report.py` in `regressions/api`.
