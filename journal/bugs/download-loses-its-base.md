# An outdated download passes if a spreadsheet has moved its first line

This bug is open, and no fix has been tried.

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A download of the customer file got a column of notes at its left, or a title above. It was reloaded after another customer had been added. The reload succeeded, and removed that customer and its operator's rule. Each case was run once. With the notes at the right, the reload was refused.

**Cause.** `split_download` finds `# Based on plan` only at the file's first byte. By its code, the dashboard does the same.

**Test.** `ops/download_loses_its_base_in_a_spreadsheet` is expected to fail.
