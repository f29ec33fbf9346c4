# A report went by its rule's last state

Found by an independent, model-run test of the answers.

A reload from `rate-limit` to `drop` after a flood made half of its volume look complete. An operator's rule on ICMP that
a UDP flood had widened was reported, once it had narrowed again, as having filtered only ICMP.

**Cause.** The totals and the report read only the rule's present filter, and nothing keeps its earlier action.

**Fix.** The totals are lower bounds, with the upper figure beside them, once a reload or an operator has changed the rule.
That also marks some rules that never had a rate limit. The report lists each widening, narrowing and reload with its time.
The mark is still missed if a rate limit ends by escalation, and by reading also once 31 later steps have pushed the change out
of the timeline.

**Tried.** A new kind of step in the ledger named the action that a rule left. It was exact, but it made the logs of the
released versions lead to other states than they did, so it was taken out.

**Test.** `regressions/api/report_goes_by_rules_last_state.py`. The open part is
`regressions/api/escalation_hides_an_earlier_rate_limit.py`.
