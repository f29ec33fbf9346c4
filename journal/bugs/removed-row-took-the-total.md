# `customer remove` of one row removed the customer's total

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The removed row was the one that gave `customer_pps`. A flood on the other rows at three times the total passed.

**Cause.** The command dropped every cell of the row.

**Fix.** The total moves to the `*` row, as in a sync, unless another row gives it. Removing the `*` row still removes its total.

**Cost.** Nothing.

**Tests.** `regressions/ops/removing_one_row_drops_the_customers_total.py`.
