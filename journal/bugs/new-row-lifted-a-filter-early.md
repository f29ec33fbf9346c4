# A new customer's addresses had no filter for six seconds

**Found by** a model-run tester.

**How it showed.** A new customer got a /26 inside two rules for a carpet, and its flood passed for 6 s.

**Cause.** Rules and edges let go of it at the commit, and its limits came with the plan's second. The replicas' early proof of coming rows left out what the inner rule matched.

**Fix.** Both let go just before that second. The gap is now 0.4 s, which is a new flood's. See the [four rules](../four-rules-for-rows.md). A tester then found that a rule which got an order while it waited kept its former owner for good, so an order now gives it the newest plan's.

**Test.** `a_rule_that_gets_an_order_while_it_waits`, `regressions/rows/order_during_a_handover_keeps_the_old_owner.py`, `a_floods_rule_lets_go_of_each_new_row`, `a_committed_filter_lets_go_of_a_new_row`, and `regressions/rows/new_customer_lifts_a_carpets_filter.py`.
