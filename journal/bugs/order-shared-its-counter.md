# An order that shared a counter left a gap for a hidden flood

**Found by** an independent, model-run test of recent fixes.

**How it showed.** At an nftables edge, two orders each stopped a UDP flood that was not exported. When one ran out, its flood passed.

**Cause.** The kernel counted by kind of traffic, so the drops may all have been the other match's.

**Fix.** From its notice on, an order comes after the matches that stay and has counters of its own. They hold just what its end would let through, and a flood in them keeps the order as an automatic match. Seconds from before the rule last changed are not used, and nor are any while another order has notice and ends later.

A posted counter covers a whole target. It doubles alike when the first flood grows, which is owed the order's end, and when a second comes under the order. The order ends, and the second flood is blocked from when it is exported, which is when its three seconds begin.

**Cost.** The filter's chain is written once more, and each reported counter has one more byte.

**Tests.** `an_order_that_is_counted_apart_`, `an_ending_order_counts_apart_only` and `edges/order_ends_over_a_hidden_second_flood`. `an_order_that_shares_a_counter_ends_on_time` holds what is done in the posted case.

## What remains

An unrelated rate limit [brought the gap back](rate-limit-kept-an-order-in-a-shared-counter.md), which has been mended.

Orders that ended seconds apart, and one that took packets ahead of the row's own rate limit, still left a gap until [each order had its own counter](../terms.md#orders-that-end). The posted case cannot be decided, and stays as above.
