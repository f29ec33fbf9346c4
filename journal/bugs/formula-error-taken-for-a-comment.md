# A row that began with `#N/A` was dropped as a comment

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With the prefix in the first column, `#N/A,bolt,200k` passed `check`. The reload removed the customer and ended its rule.

**Cause.** A row that began with `#` and held no network was a comment.

**Fix.** Where the prefix comes first, a row that begins with `#` and a letter, and names a customer, is refused with its line.

**Test.** `a_row_whose_prefix_is_a_formulas_error_is_refused`, seen to fail first, and `regressions/ops/formula_error_drops_row.py`.
