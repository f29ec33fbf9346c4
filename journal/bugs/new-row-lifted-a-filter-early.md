# A new customer's addresses had no filter for six seconds

**Found by** a model-run tester.

**How it showed.** A new customer got a /26 inside two rules for a carpet, and its flood passed for 6 s.

**Cause.** Rules and edges let go of it at the commit, and its limits came with the plan's second. The replicas' early proof of coming rows left out what the inner rule matched.

**Fix.** Both let go just before that second. The gap is now 0.4 s, which is a new flood's. See the [four rules](../four-rules-for-rows.md).

**Test.** `a_floods_rule_lets_go_of_each_new_row`, `a_committed_filter_lets_go_of_a_new_row`, and `regressions/rows/new_customer_lifts_a_carpets_filter.py`.
