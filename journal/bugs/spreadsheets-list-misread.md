# A spreadsheet's list was misread and not refused

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `Customer #` was read for `Customer`, a second `Prefix` column was passed over, `#N/A` became a customer, and a line with the wrong separator passed for a prefix with no tenant. In the customer file, `#REF!,#REF!` passed for a comment. Each took prefixes from their owner.

**Cause.** The list's reader lacked checks that the customer file's has, and that one knew a formula's error only where the prefix comes first.

**Fix.** Each is refused with its line.

**Cost.** A list with two such columns needs one renamed.

**Tests.** `a_faulty_list_is_refused_with_its_cause` and `a_row_whose_prefix_is_a_formulas_error_is_refused` in `crates/base/config`. Both failed first.
