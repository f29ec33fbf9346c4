# Attacks were in the wrong period's or the wrong customer's report

**Found by** an independent, model-run test of clients, and one of the reports.

**How it showed.** A flood under a standing rule was in the report of the period in which the rule was made. A customer who got a prefix with a rule on it had an attack with no traffic. An incident's largest attack was a flood that the customer had sent.

**Cause.** A record was dated by its rule and lasted as long, any record with an incident counted, and the ranking ignored direction.

**Fix.** A record is dated by its flood, and one that was inherited counts only if it has a flood. Under a rule that only orders keep, a record ends once its flood has been over for five minutes. Outbound floods rank last. A period's report now reads every head that is kept, as the list of incidents does. A record of 0.6.0 that holds several floods is dated by the first.

**Test.** `flood_under_a_standing_rule_is_in_no_report.py` and `report_counts_an_attack_for_the_next_owner.py` in `regressions/api`, `each_flood_under_a_standing_rule` and `a_flood_that_the_customer_sent`.
