# A list with both `Tenant` and `Customer` renamed every customer

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A NetBox export had a custom field `Customer`, with account numbers. `sync` exited 0 and renamed each customer to its number, which cost it its blackhole and its total.

**Cause.** The check for two columns of customers compared `customer` only with `customer`, and `tenant` only with `tenant`.

**Fix.** Both headings are one kind of column, so such a list is refused, and the message names the two. A list that 0.6.0 read by `customer` needs its other column renamed, as the changelog says.

**Tests.** `a_faulty_list_is_refused_with_its_cause` fails without the fix.
