# A cover could end over an inner row's flood that was partly hidden

This was found by reading the fix for [a cover's inner rows](cover-overrode-an-inner-row.md), and shown in the account.

Only hidden drops were compared with an inner row's limits, and replicas prove only what is exported. A flood whose two parts were each under the limit was therefore quiet.

Replicas now report the highest load on any target in those rows, and the hidden drops are added to it. Adding all of the rows' exported traffic instead would have let many innocent hosts hold the cover.

The test is `an_inner_rows_flood_that_is_partly_exported_and_partly_hidden_is_not_quiet`.
