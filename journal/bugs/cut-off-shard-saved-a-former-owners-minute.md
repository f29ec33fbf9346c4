# A shard that heard no controller saved a minute under the former owner

**Found by** the simulator's twins, seed 101.

**How it showed.** A shard and the collector were cut off from the controllers across the end of a minute, while a row changed hands. The minute was saved with the next owner's traffic under the former owner's name, and then marked as superseded. That customer's token would have been shown it. By the code, such a shard's part was also left out of the sum whenever any row had been removed.

**Cause.** The shard cannot tell a cut from an outage of the controllers, in which it must go on saving. The sum took any older routing for a risk of counting twice, even where every collector had routed alike.

**Fix.** A customer's token is shown no superseded minute from the day after that customer lost addresses. An operator still sees it, with its mark. A shard whose collectors all routed by the older plan says so, and its part is then added to the cut-off shard's.

**Test.** `a_customer_loses_addresses_with_a_row_or_to_a_new_one_inside_it`, and seed 101 of the twins. The token's refusal was not tried on real processes.
