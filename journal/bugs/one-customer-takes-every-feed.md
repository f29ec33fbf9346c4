# One customer could use up every live feed

**Found by** an independent, model-run test of clients, tokens and reports, which read it in the code.

**How it showed.** With 256 different topics open under one customer's token, no other customer could open a new one.

**Cause.** All customers shared one bound, and their requests had none.

**Fix.** Each customer has a share of the feeds and viewers, and its requests take turns.

**Test.** `one_customer_cannot_use_up_the_feeds_or_the_connections` and `a_customers_requests_wait_only_for_its_own` in `crates/front/api`.
