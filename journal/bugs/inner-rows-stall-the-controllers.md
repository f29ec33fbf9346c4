# A carpet on a row with many inner rows stalled every controller

An independent model-run test of strain found this on 0.6.0.

An IPv6 /32 held 100,000 other customers' rows. Its carpet was blocked after 15 s, other customers' floods after 8 to 12 s, and `GET /rules` was refused.

Each question about the target built every prefix that was left around the inner rows, only to ask whether there was one. Now the first such prefix answers that. A plan also keeps the spared ranges and the digest of each target that holds over 32 rows or ranges, so they are worked out once.

The tests are `a_target_with_many_inner_rows_is_gone_through_once_for_each_never_block_list` and the script `stress/carpet_on_a_row_with_many_inner_rows`.
