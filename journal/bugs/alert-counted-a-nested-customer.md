# An alert's record counted a nested customer's traffic

An independent, model-run test of the API and the command line found it. A carpet of 31 M packets on acme's /16 was recorded with 402 M, most of them the usual TCP of bolt's /24 inside it.

**Cause.** An alert's traffic was read from the windows by CIDR, and not by owner. `explain` asked the same question, and held that sum against the wider row's limits.

**Fix.** A count by class leaves out the narrower rows. The recorder also takes off the narrower targets that have records of their own, as a rule's readings do.

**Tests.** `a_targets_classes_leave_out_the_narrower_rows_inside_it` in the sketch crate, and `a_subnets_alert_leaves_out_the_flood_on_one_of_its_hosts` in the attacks crate. Each failed with its part of the fix taken out. The script is regressions/api/alert_record_counts_nested_customer.py.

**Not mended.** Windows do not tell trusted sources apart, so an alert's record still has their traffic.
