# Counters were taken for a flood that they did not prove

An independent model-run test of the connectors found three cases.

An order on a /24 ran out over one host's hidden flood, became an automatic rule, and blackholed the /24. A carpet gives the same counter as one host's flood, so only a host's order is now kept for its drops. A hidden carpet passes until it is proved, as in 0.6.0. The tests are `a_subnets_order_ends_on_time_though_its_counter_is_over_the_limit` and `edges/expired_order_blackholes_a_subnet`.

A blackhole drops trusted sources, and their packets in its counter kept an automatic one for good, and a timed one for another minute. Where the edge exports its drops, the export alone now says what counts. Elsewhere the counter is the same for a flood, so it holds a rule but keeps no order. The tests are `edges/trusted_traffic_holds_a_blackhole` and `edges/expired_blackhole_keeps_an_innocent_host_down`.

An order left a gap for a flood that was only over a protocol's limit, since its drops were compared with the overall limit alone. The test is `a_hidden_flood_over_the_limit_on_its_class_keeps_its_match`.
