# Under an alert on a total, a record had one second of its flood

**Found by** an independent, model-run test of the dashboard and the reports.

**How it showed.** A host got 150 kpps for 20 s, which took its alert-only customer over its total. The record's lower ends were 1 s and 152,000 packets.

**Cause.** The host was under its own limits, so only the total shows that a second was flooded. Totals were read only for rules.

**Fix.** They are read for alerts too, and noted in their records. An alert still ends as before. The record now has 2.85 to 3.00 million packets. The cost is one more reading a second for each customer with such an alert.

**Test.** `regressions/api/alert_on_a_total_records_one_second.py` and `the_total_is_noted_for_an_alert_too`.
