# Rows lost their limits when part of the row around them changed hands

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A list gave half of a /16 to another customer. A resolver's /32 in that half became a comment, and its usual traffic was blocked.

**Cause.** A row had an heir only if the listed prefix around it was itself a row of the same customer.

**Fix.** It has one if that prefix was its customer's: if it lay in their row, or is a new one around their outermost row.

**Cost.** Nothing.

**Tests.** `rows_inside_a_part_or_a_wider_prefix` and the seeded `a_row_keeps_its_limit_when_a_new_customer` in `crates/base/config`. Both failed first.
