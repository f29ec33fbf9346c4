# A FlowSpec rule on icmp missed the other family's number

**Found by** reading the code. It was a known issue with a test that was expected to fail.

**How it showed.** Protocol 58 over IPv4 and protocol 1 over IPv6 count as `icmp`, so a flood of them got a rule whose route did not match it.

**Cause.** The rule had one route, for its own family's number.

**Fix.** It gets a second route while a place outside the last tenth of the budget is free. That route gives way to any rule.

**Still open.** At a fuller edge such a flood passes: `known_issue_icmp_routes_at_a_full_edge_match_all_that_counts_as_icmp`. Three other ways were weighed, and not tried. Nokia SR OS refuses one route with both numbers. Charging every `icmp` rule two routes would take working filters off a full edge at the upgrade. Counting those packets as `other` would miss the ordinary ICMP of any exporter that gives the wrong number.

**Test.** `each_protocol_has_a_route_of_its_own_so_that_widening_replaces_none` in crates/enforcer/tests/edges, and `the_other_familys_icmp_takes_only_a_place_that_is_free`.
