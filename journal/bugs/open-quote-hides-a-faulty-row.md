# An open quote hid a faulty row

**Found by** an independent, model-run test of plans and restores.

**How it showed.** After a note with an open quote, the row `Bolt, Inc,198.19.0.0/16,` vanished and the reload succeeded. So did rows with a bad prefix or another separator above the header.

**Cause.** A swallowed line counted as a customer only if it had one valid network in the prefix's column, which a faulty row has not.

**Fix.** A line with a name and a cell that looks like a prefix is refused, in any column and with any separator. A quote that is never closed is refused if it takes in any further line.

**Test.** `a_faulty_row_is_not_lost_inside_a_quote_or_above_the_header` and `a_quote_that_is_never_closed_hides_no_line` in `crates/base/config/src/customers/tests.rs`. Another there shows that notes may still name addresses. The script is `regressions/api/open_quote_hides_faulty_row.py`.
