# An outdated download passed if a spreadsheet had moved its first line

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A download of the customer file got a column of notes at its left, or a title above. It was reloaded after another customer had been added. The reload succeeded, and removed that customer and its operator's rule. Each case was run once. With the notes at the right, the reload was refused.

**Cause.** `split_download` finds `# Based on plan` only at the file's first byte. By its code, the dashboard does the same.

**Fix.** Both look for it in every cell. Looking only above the header would have missed a sort.

**Tests.** `the_plan_is_found_wherever_a_spreadsheet_has_put_its_cell`, and `ops/download_loses_its_base_in_a_spreadsheet`.
