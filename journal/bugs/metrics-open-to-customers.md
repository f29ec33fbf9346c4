# Customers could read the carrier's metrics

**Found by** a model-run review of the journal and the manual.

**How it showed.** `/metrics` gave routers' addresses and the carrier's traffic to anybody who reached the port.

**Cause.** It had no check, and collectors and aggregators knew no token.

**Fix.** It needs a token that is no customer's, unless the request comes from the node's machine with no sign of a proxy. Every node gets the digests of the folder's tokens.

**Test.** `metrics_need_a_token_that_is_no_customers_unless_they_are_asked_for_on_the_nodes_own_machine` in `crates/front/floodwall/tests/sign_in.rs`.
