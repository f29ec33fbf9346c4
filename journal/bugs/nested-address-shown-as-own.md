# A nested customer's address was shown as the outer customer's

**Found by** an independent, model-run test of the screens.

**How it showed.** A customer who searched for such an address was told that it was theirs, with their limits.

**Cause.** The search left out the other customers' rows first, so the wider row seemed to be the owner.

**Fix.** One customer's wider row does not match a network that another customer owns.

**Test.** `no_route_shows_a_customers_token_anything_of_another_customer_or_of_the_carrier` in `crates/front/floodwall/tests/sign_in.rs`.
