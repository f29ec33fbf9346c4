# A name in two spellings was two customers

An independent model-run test against other programs found this on 0.6.0.

One cell of a list had a no-break space. Its prefix went to a new customer with no `*` row, so its flood was not blocked. Names were compared as typed, and the customer file had the same fault.

Mending the spelling in silence could rename a customer that an earlier release stored, or join two real ones. So a new name is refused if it equals another once both lose their case, spacing, punctuation and Unicode form. The message shows both, with invisible characters escaped. The customer file is refused only where a row would miss a `*` row that way.

The tests are `another_spelling_of_a_name_is_refused` and `a_row_that_would_miss_its_defaults_by_its_spelling_is_refused`.
