# An unquoted comma in a list gave prefixes to the wrong customer

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A script wrote `Bolt, Inc.` and `Bolt, Ltd.` with no quotes. `sync` exited 0 and merged them into one customer. A comma in a note before the tenant gave a prefix to a customer called `row 2`.

**Cause.** A list's line was never compared with its headings, as a row of the customer file is.

**Fix.** A line with more cells than headings is refused. At first only a filled cell was, and another independent, model-run test passed the same fault with an empty last column. A list with an unheaded column needs a heading, as the changelog says.

**Tests.** `a_faulty_list_is_refused_with_its_cause` fails without the fix.

## Lines that end early

If lines leave out an empty last cell, one with an unquoted comma has just as many cells as headings, and looks like a line with that cell filled. A third independent, model-run test found that. Under `Prefix,Notes,Tenant,Comments`, the cells `rack 4, row 2,acme` are a note, a tenant and a comment, or a note with a comma and a tenant.

So a list whose lines differ in width is refused, but only where such a comma could hide: the owner's column follows the prefix's, and is not the last. Elsewhere it moves the prefix or makes a cell too many. `a_short_line_with_an_unquoted_comma_is_refused` and `lines_may_end_early_where_no_stray_separator_could_hide` hold the two sides. A list in which every line has one such comma equals a right one.
