# A customer file with a column of lengths was read as single addresses

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `bolt,198.19.0.0,255.255.0.0,100k` stood under `customer,prefix,mask,host_pps`. The reload succeeded, with only the usual warning that a column is not read. The row was a /32, and a flood on 198.19.0.7 got no rule, in every run. The headings `length` and `Prefix Length` did the same.

**Cause.** Only the reader of `sync`'s lists looks for such a column. [That fix](list-lost-a-length-or-a-customers-limits.md) did not reach the customer file.

**Fix.** Both readers call one check, which refuses a bare address beside such a column. A heading that starts with `#` says that the column is only a note.

**Tests.** `a_bare_address_beside_a_column_of_lengths_or_masks_is_refused`, and `ops/customer_file_with_a_column_of_lengths`.
