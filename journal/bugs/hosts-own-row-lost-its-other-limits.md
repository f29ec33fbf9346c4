# Raising one limit of a host took its other limits away

**Found by** a model-run tester.

**How it showed.** Under a /16 with `host_bps=2G`, `customer set acme 198.18.0.7 host_pps=900k` left that host with built-in limits for all else. A flood of 5.8 Gbit/s then raised only an alert. The dashboard's form did the same.

**Cause.** A row inherits from its customer's `*` row and from `[limits]`, but not from the row around it. The command began a new row with empty cells.

**Fix.** The command and the form begin with the settings of the customer's narrowest row around the new one, apart from totals, as a sync does. We did not make rows inherit in the file, since that would change the limits of every nested row that exists. Nor does the API's `PUT`, which must give the same row each time.

**Test.** `a_new_row_keeps_the_settings_that_its_addresses_had` in `crates/front/floodwall/tests/routine`, and `a new row keeps the limits that its addresses had` in the dashboard's tests.
