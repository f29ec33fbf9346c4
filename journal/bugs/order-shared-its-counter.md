# An order that shared a counter left a gap for a hidden flood

**Found by** an independent, model-run test of recent fixes.

**How it showed.** At an nftables edge, two orders each stopped a UDP flood that was not exported. When one ran out, its flood passed.

**Cause.** The kernel counted by kind of traffic, so the drops may all have been the other match's.

**Fix.** From its notice on, an order comes after the matches that stay and has counters of its own. They hold just what its end would let through, and a flood in them keeps the order as an automatic match. Seconds from before the rule last changed are not used, and nor are any while another order has notice and ends later.

A posted counter covers a whole target. It doubles alike when the first flood grows, which is owed the order's end, and when a second comes under the order. The order ends, and the second flood is blocked from when it is exported, which is when its three seconds begin.

**Cost.** The filter's chain is written once more, and each reported counter has one more byte.

**Tests.** `an_order_that_is_counted_apart_`, `an_ending_order_counts_apart_only` and `edges/order_ends_over_a_hidden_second_flood`. `an_order_that_shares_a_counter_ends_on_time` holds what is done in the posted case, and `known_issue_an_order_leaves_no_gap` asserts what its second flood is owed.

## What remains

An unrelated rate limit [brought the gap back](rate-limit-kept-an-order-in-a-shared-counter.md), which has been mended.

Orders that end seconds apart are still not told apart. Counting only the first to get notice was considered and not built: two orders that end 200 ms apart get notice separately, so the second would lose the counter that it has now. It takes a counter for each notice, and even then the second order's seconds would be void as soon as the first one's end changed the rule. `known_issue_an_order_that_ends_seconds_before` is expected to fail.

An order that takes packets ahead of the row's own rate limit is not counted apart either, since that limit may already answer what the order drops.
