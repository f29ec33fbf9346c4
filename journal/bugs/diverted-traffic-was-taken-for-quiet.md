# Diverted traffic was taken for quiet

An independent, model-run test of edges, hooks and alerts found this.

Three rules ended after 64 s of steady flood: one whose scrubber posted for the route's /24, one that lay in a neighbour's diverted /24, and one that was redirected with no scrubber's counters.

Posts were looked up only in the rules around them. And only the diverted rule itself was called uncounted, and only under `edge.divert`.

Every rule whose traffic a diversion takes now needs the scrubber's counters. Drops for a route that is wider than a target raise the upper bound of each such rule and no lower bound, since a neighbour's flood must not blackhole a host.

The tests are `every_rule_that_a_diversion_takes_along_needs_the_scrubbers_counters_and_shares_those_of_its_route` and `the_routers_counters_do_not_vouch_for_a_redirected_flood`, and the script is `edges/diversions_counters_are_ignored`.
