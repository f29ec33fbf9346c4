# A customer's history of a network lacked its own inner rows

**Found by** an independent, model-run test of customers' tokens.

**How it showed.** A customer had a /16 and a /24 inside it. With its token, the history and the summary of the /16 had a tenth of the packets, and said that they were complete and exact.

**Cause.** Such a token adds `customer` to each request, which with `within` means one row without those nested in it.

**Fix.** For such a token, the customer's own rows inside are added, with those that it has lost since the range began. Reading the whole network was rejected, since its addresses may have been another customer's.

**Cost.** Each inner row is read by itself. A request is refused past two million minutes in all, which is 46 inner rows for a month or 1,000 for a day.

**Test.** `ops/customers_history_lacks_own_inner_row`, which also checks that another customer's row inside stays out.
