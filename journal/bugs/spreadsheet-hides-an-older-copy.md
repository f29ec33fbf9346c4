# A spreadsheet's spelling hid an older copy of the customer file

An independent model-run test of the operator's tools found this on 0.6.0.

A colleague turned `alert_only` off. An older copy, in which a spreadsheet had written `true` as `TRUE`, then turned it on again, and a flood passed.

Cells were compared as text. They are now compared by the values that they are read as. The test is `a_copy_is_known_however_a_spreadsheet_has_spelt_its_values`.
