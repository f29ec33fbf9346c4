# A row came back from its comment under other columns

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A row with `host_pps` of 100k and `host_bps` of 2G became an `# unlisted:` comment. The operator deleted the first column with a text editor, and left the comment alone. When the customer was listed again, `sync` wrote `host_bps` as 100k, and 8 Mbit/s of usual traffic was blocked.

**Cause.** A comment's cells were paired with today's headings, and any beyond them were dropped.

**Fix.** A comment is written with no more cells than there are headings. One that has more stops a sync that gives its customer any of its addresses, since nothing says which cell is to go. A comment that 0.6.0 made from a row with needless separators at its end is refused too, until those are deleted.

**Tests.** `a_comment_that_kept_the_cell_of_a_deleted_column_lends_no_limit_to_another` fails without the fix. `a_row_with_more_cells_than_headings_leaves_and_returns` guards the other side.

## A comment names its columns

Counting cells could not see a column that was inserted or moved, or a deletion after which the count fitted again. Three cures were weighed.

| cure | outcome |
| --- | --- |
| Pad every comment, and refuse one whose count differs. | A moved column keeps the count. |
| Put a digest of the headings in the mark. | A spreadsheet moves a comment's cells with the others, so the digest would refuse comments that are right. |
| Write each cell as `COLUMN=VALUE`. | Chosen. Its place no longer matters, so an editor and a spreadsheet give the same result. |

A comment of an earlier release names no column. It is believed if it has a cell for each heading, and otherwise it stops the sync that would bring it back. Such a comment under columns that have since been moved is the same text as one that was written under them, so it cannot be told.

`a_row_returns_under_its_own_headings_whatever_an_editor_did_to_the_columns` and `a_comment_that_lacks_the_cell_of_an_inserted_column_lends_no_limit_to_it` fail without this.
