# A FlowSpec rule on icmp missed the other family's number

**Found by** reading the code. It was a known issue with a test that was expected to fail.

**How it showed.** Protocol 58 over IPv4 and protocol 1 over IPv6 count as `icmp`, so a flood of them got a rule whose route did not match it.

**Cause.** The rule had one route, for its own family's number.

**Fix.** It gets a second route while a place outside the last tenth of the budget is free. That route gives way to any rule.

**The vendors' survey** advises "1 only for IPv4 and 58 only for IPv6". An independent, model-run review pointed out that the fix departs from that, so an edge with `single_protocols`, the setting for Nokia SR OS, no longer gets the second route. Other edges still do. The advice stems from Nokia's guide alone, and the fault that it cites is a list of protocols in one route, whereas each of these routes has one number. BIRD takes both. A router that refuses the second keeps the first, on which alone the rule's state depends, and without the second such a flood passes for certain. No vendor's router has been tried.

**Still open.** At a fuller edge, or with `single_protocols`, such a flood passes: the two tests that begin `known_issue_icmp_routes`. Three other ways were weighed, and not tried. Nokia SR OS refuses one route with both numbers. Charging every `icmp` rule two routes would take working filters off a full edge at the upgrade. Counting those packets as `other` would miss the ordinary ICMP of any exporter that gives the wrong number.

**Test.** `each_protocol_has_a_route_of_its_own_so_that_widening_replaces_none` in crates/control/enforcer/tests/edges, `the_other_familys_icmp_takes_only_a_place_that_is_free`, and `with_single_protocols_icmp_has_only_its_own_familys_route`, which failed before the route was left out.
