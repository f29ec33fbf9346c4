# A report gave the label of another customer's port

**Found by** an independent, model-run test of the screens.

**How it showed.** An operator's report for one customer named the port by which a nested customer's flood came in.

**Cause.** Source networks of other customers were left out, but labels were printed as they were.

**Fix.** A report leaves out a label that names another customer, and every interface's label if a source network is another customer's.

**Test.** `no_route_shows_a_customers_token_anything_of_another_customer_or_of_the_carrier` in `crates/front/floodwall/tests/sign_in.rs`.
