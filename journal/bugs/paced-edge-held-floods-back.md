# At a paced edge, a flood waited for orders and communities

**Found by** a model-run tester.

**How it showed.** With `routes_per_second = 250`, floods waited 9 s behind 2,500 routes that a script ordered after them, and 7.5 s behind a row's new community. A drop that was cut around a trusted source was also charged as one route when it ended, though it took 33.

**Cause.** Operators' filters shared the floods' turn, in which the newest goes first. The queue holds back only changed filters, so new communities passed it.

**Fix.** [A flood goes first](../turns-at-a-paced-edge.md). The floods now reach the router in 0.3 to 0.4 s.

**Test.** `a_new_flood_passes_later_orders`, `new_communities_go_out_at_the_stated_pace`, `ends_are_reckoned_at_the_routes`, `edges/later_orders_hold_a_flood_back` and `edges/new_community_holds_a_flood_back`.
