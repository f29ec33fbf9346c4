# One short list split a row for good

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A /22 was listed as four /24s. After one list that lacked a /24, the others stayed rows, each with the whole `prefix_pps`. A carpet at three times the limit passed.

**Cause.** The pieces that a sync made could not be told from an operator's narrower rows. A comment did not return for a list that had it in pieces, and an empty row left none.

**Fix.** A sync names each piece in a comment. A piece goes when its customer has the prefix around it again, unless its cells differ from the wider row's. A split row always stays as a comment, and returns when pieces fill it. Equal cells alone were rejected as the sign of a piece, since joining an operator's equal row adds its traffic to the wider row's.

**Cost.** The file has one comment for each piece. Pieces that 0.6.0 made have none, and [stay](rows-in-pieces-lose-their-limits.md#pieces-from-060).

**Tests.** `a_row_that_a_short_list_split` and the seeded `after_short_lists_a_whole_one` in `crates/base/config`. Both failed first. The second also found a row that stayed split after another customer's part of it had been missing.

An independent, model-run test found that the fix let `--keep-others` bring back the row of a customer that the list did not name, and with it addresses that the customer had given up. Only a named customer's row returns now, as `a_list_that_does_not_name_a_customer_brings_back_none_of_its_rows` shows.
