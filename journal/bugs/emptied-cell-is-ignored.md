# `customer set` acknowledged an emptied cell and ignored it

An independent model-run test of the operator's tools found this on 0.6.0.

`Blackhole=`, as the file spelt that heading, gave a new plan that kept the consent. Only the headings of filled cells were checked. Now all are, so the command is refused as it is with a value.

The test is `a_misspelt_setting_and_a_line_break_are_refused`.
