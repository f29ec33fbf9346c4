# An unrelated rate limit kept an ending order in a shared counter

**Found by** an independent, model-run test of recent fixes.

**How it showed.** A host had two orders on UDP ports and a rate limit on ICMP. When one order ran out, the flood that it hid from the export passed for 0.3 s (2 of 2 runs).

**Cause.** [Ending orders](order-shared-its-counter.md) came last in the chain, where any rate limit could have let their packets through. So they were not counted apart beside one.

**Fix.** The chain is ordered by strictness, and ending orders come last only among equals. They lose their own counters only if they take packets ahead of a match that stays and answers floods, as the row's own rate limit does. Their counter would then prove a flood that is already answered.

**Cost.** None.

**Tests.** `an_ending_order_counts_apart_only` and `edges/order_ends_beside_a_rate_limit`.
