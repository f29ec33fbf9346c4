# Floods inside a wide rule

**Problem.** A record judged a wide target's second by one limit on all of its traffic, and was wrong both ways. A cover used a host's limit, so forty innocent hosts made a flood of 20 s last 87 s. A subnet's rule used the subnet's, so a hidden flood of 40 GB that moved to single hosts was given as 13.4 to 15.6 GB.

**Choice.** A host's limit applies to each host. What the export shows of the busiest is sure. What the edges hide may all be that host's, so it is in the upper ends. It is sure only if it is over the target's own limit, or over the limits of all its hosts together.

A moving flood of 28.0 million packets in 16 s now reads as 18.6 to 30.2 million in 6 to 18 s.

**Cost.** A hidden flood under a cover had a tight lower end, which was true only if the cover dropped no usual traffic. Its volume and duration are now ranges, unless it is over the cover's own limit. What was dropped is still exact.

**A wrong guess.** The first build gave an exported flood of 20 s under a cover as 1 s. The readings' busiest hosts left out the floods that had been proved and had no rule of their own, which are just those that a cover stands for. They now have what the cover matches of those.

**Not chosen: holding the subnet's rule.** A flood of 1 Mpps on one host posts the same count as a carpet that has fallen to half the subnet's limit. The second is quiet, and its rule must go. So the rule ends, and a flood on a host is then proved as a new one.

## Drops after a rule's end

One soak found an edge's count of 5 for a true 10, in a record that called it whole. That run's record was not kept. Reading the code gave one way to it, which a test then showed: an edge that is paused or cut off as a rule ends goes on dropping, and the record was whole without those seconds. Its last second now waits until every edge has let go of the filter and has reported for two more seconds. `drops_are_lower_bounds_if_an_edge_keeps_its_filter` holds that.
