# A row that was listed in pieces stayed split, or lost its limits

**Found by** an independent, model-run test of the fixes.

**How it showed.** One list lacked a whole row whose limits were on `*`, or gave most of it away. It came back as pieces, and a carpet at three times its limit passed. A row that changed hands in pieces lost its own limits, so its usual traffic was blocked.

**Cause.** An empty row that was not split left no comment. The empty rows that a wrong list had made changed hands, and so hid the row that returned around them. New rows took cells only from their new owner's rows.

**Fix.** An empty row leaves a comment of its own kind, and returns when the list gives its customer that prefix, whole or in pieces. An empty row does not change hands to a customer that has or had a row around it. A row with settings that is given away whole, in pieces, changes hands as one row, or leaves its limits to the pieces if they have several owners.

**What was rejected.** An ordinary comment for an empty row would return inside any wider prefix, and split that. It would also return around other customers' newer rows, and a later `--keep-others` could then hand their addresses to it. A part that is cut from a row takes none of its limits, since that is how a new customer usually gets addresses, and its own `*` row should hold.

**Cost.** The file has one comment for each empty row that a customer has lost, unless the row is a single address. Pieces that fill such a prefix are joined however much later they come.

**Tests.** `an_empty_row_is_whole_again` and `a_row_that_changes_hands_in_pieces` in `crates/base/config` failed first. `empty_rows_that_were_lost` and `an_empty_row_returns_around` hold the opposite side. `ops/absent_row_returns_in_pieces` shows it on real processes, also with `wrong` and `heir`.

The seeded tests were run once with 6,000 seeds each. That showed a second sync of one list bringing back a wider row that the first had not, so rows now return narrowest first.

At first an empty row with another customer's inside it left an ordinary comment. An independent, model-run test found that it then returned inside a later, wider row, and hid that row's limits. It now has a comment of its own too, as `an_empty_row_that_had_another_inside_it` shows.

## Pieces from 0.6.0

No fix is possible for these. 0.6.0 marked no piece, so two histories leave the same rows and comments. In one, a short list split a /22 into four /24s, which are owed one limit together. In the other, an operator wrote four /24s with the /22's cells, to give each that limit, and a short list made a comment of the /22. Joining them there gets traffic at a quarter of each limit blocked. So they stay, as `unmarked_rows_that_fill_a_lost_one_stay_as_they_are` asserts, and the manual says how to join them.
