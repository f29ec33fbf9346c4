# A `hold` of `1,800` was refused

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The customer file was refused for a `hold` of `1,800` or `90.0`, though it reads limits written so.

**Cause.** Holds had a reader of their own for numbers.

**Fix.** They share that of limits. An older copy is known however it spells a hold.

**Cost.** Nothing.

**Tests.** `a_hold_is_read_as_a_spreadsheet_writes_numbers` in `crates/base/config`, which failed first.
