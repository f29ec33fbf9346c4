# Removing a row in the dashboard removed the customer's total

**Found by** an independent, model-run test of the screens.

**How it showed.** The removed row gave `customer_pps`. Three times that total on the other rows then got no rule and no alert.

**Cause.** The [earlier fix](removed-row-took-the-total.md) was made only in the command line. The dashboard sent the remaining rows as they were.

**Fix.** The dashboard moves the total to the `*` row too. The API cannot do it for both, since it takes a customer's whole list of rows, and a list with no total must be able to remove one.

**Cost.** Nothing.

**Test.** "a total stays when the row that gives it is removed" in `crates/front/dashboard/tests/totals.test.js`.
