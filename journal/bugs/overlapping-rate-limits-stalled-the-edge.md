# Overlapping rate limits stalled a FlowSpec edge

A model found this while looking for other ways in which one rule can harm the rest.

With 32 rate limits whose ranges all overlap, working out the routes took 0.4 s in a test build. On three nested targets it took 5.2 s, and they took 2,685 of 3,000 routes. That work was repeated every second, ahead of any block.

Each limit is cut at the ends of every stricter one, and that was done afresh for each claim of each round.

A destination may now be cut into 256 routes, and each answer is kept for the next round. The first round of that case took 0.3 s. Further matches stay `pending`, which is the cost.

The test is `rate_limits_that_all_overlap_take_a_bounded_number_of_routes_and_leave_a_flood_its_own`.
