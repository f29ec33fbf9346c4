# An open page keeps the former customer

This bug is open, and no fix has been tried.

**Found by** an independent, model-run test of the connectors.

**How it showed.** An operator's rule had opened a PagerDuty alert, and a reload gave its row to another customer. The alert kept the former customer, with its group and peak.

**Cause.** `print` in `reconciler.rs` leaves out the customer.

**Test.** `edges/page_keeps_the_former_customer` is expected to fail.
