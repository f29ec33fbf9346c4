# `reload` ignored the plan that a downloaded file names

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A file from the dashboard that began `# Based on plan 1` was reloaded at plan 2, and removed a customer.

**Cause.** Only the browser read that line.

**Fix.** `reload` refuses such a file once other files are in force. Otherwise it removes the line, which would not hold for the next edit.

**Test.** `a_downloaded_file_is_reloaded_only_while_its_plan_is_in_force` in `crates/front/floodwall/tests/folders/`. The script is `regressions/ops/downloaded_file_undoes_change.py`.
