# Rows of the customer file were dropped in silence

**Found by** an independent, model-run test of the API and the command line, and a later one of the operator's tools.

**How it showed.** A quote left open in a note removed every customer below it. Rows above the header passed for titles, and a row whose first note was `# 4411` for a comment. `check` called each file valid.

**Cause.** Only a name's cell was checked for a swallowed line, and nothing looked at what was skipped.

**Fix.** Every line that is skipped, or is inside a cell, is tried as a row of its own. If it has a network in the prefix column, the file is refused with that line. A `#` in a column of notes is refused as doubtful.

**Test.** `a_line_that_could_be_a_customer_is_read_or_refused` and `a_row_that_starts_with_a_number_sign_is_not_dropped_for_a_comment` in `crates/base/config/src/customers` fail without it. The three scripts are right now.
