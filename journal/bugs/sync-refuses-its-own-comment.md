# A comment that `sync` wrote was refused, or came back to life

An independent model-run test of the operator's tools found this on 0.6.0.

Under a first column of notes, and with an address in another note, a sync refused the comment that it had just written. A later test of the same kind inserted a first column. The comment then became a row of a customer named `# unlisted: bolt`, whose blackhole hit another's host.

Only the first cell said whether a line was a comment. The mark is now always on the customer or the prefix, and is looked for there. A `#` before the prefix settles a doubt whatever the other notes hold, and any other name that starts with `# ` is refused.

The tests are `a_comment_is_told_from_a_row_whatever_the_other_columns_hold` and `an_unlisted_row_stays_a_comment_behind_a_new_first_column_and_still_returns`.
