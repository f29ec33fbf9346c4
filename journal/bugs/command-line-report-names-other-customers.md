# `attacks report` still listed other customers' ranges

**Found by** an independent, model-run test of the answers' fixes.

**How it showed.** The API's report hid them, and the command's did not.

**Cause.** The command rendered a report of its own from the record.

**Fix.** It fetches the API's.

**Test.** `regressions/api/cli_report_lists_other_customers_range.py`. It has no Rust test yet.
