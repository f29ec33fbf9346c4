# A row came back from its comment under other columns

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A row with `host_pps` of 100k and `host_bps` of 2G became an `# unlisted:` comment. The operator deleted the first column with a text editor, and left the comment alone. When the customer was listed again, `sync` wrote `host_bps` as 100k, and 8 Mbit/s of usual traffic was blocked.

**Cause.** A comment's cells were paired with today's headings, and any beyond them were dropped.

**Fix.** A comment is written with no more cells than there are headings. One that has more stops a sync that gives its customer any of its addresses, since nothing says which cell is to go. A comment that 0.6.0 made from a row with needless separators at its end is refused too, until those are deleted.

**Tests.** `a_comment_that_kept_the_cell_of_a_deleted_column_lends_no_limit_to_another` fails without the fix. `a_row_with_more_cells_than_headings_leaves_and_returns` guards the other side.

## What remains

If a column is inserted or moved in the rows and not in a comment, its cells still return under other headings. So they do after a deletion if the count fits again, since the row ended early or a column has been added since. Rows may end early, and columns are most often added at the end, so a short comment is usual and shows nothing. A fix needs each comment to remember its headings. `known_issue_a_comment_that_lacks_the_cell_of_an_inserted_column_lends_no_limit_to_it` shows it. A spreadsheet moves a comment's cells with the others.
