# Four simulator seeds in which a rule ends late

This bug is open. It has three causes, and in each the rule is held by doubt.

**Found by** the seeded simulator, in the [final check](../final-check-0.7.0.md#seeds). Each cause was traced by printing the verdict on each of the rule's seconds.

| seeds | how it showed | cause |
| --- | --- | --- |
| 4010870096, 4010870175 | A subnet's rule ended 108 s after its flood, or not within the run. | Light traffic of the flood's protocol began at another router 0.15 s or 0.75 s after the flood. A span that ends in that second is still over the limit, and carriers are noted by whole seconds, so that router became one. It or its collector then fell silent, and stood for the whole flood. |
| 4000870147 | A host's rule inside a subnet's had not ended 150 s after its flood. | A router fell silent in second 30, while its edge went on posting 150,000 drops a second for the subnet's rule. The export vouches for such drops for a minute. From second 90 they might have been the host's, so its rule was held until the subnet's ended, and then began its count again. |
| 3000870303 | A host's rule had not ended 90 s after its flood. | Under dual export with lost datagrams, a carrier was handed over between two collectors 50 s after the flood. Two seconds stayed in doubt, and the count began again. The rows that had moved between shards had no part in those. |

**Fix.** None was tried. For the first, carriers would have to be noted by parts of a second, and leaving out a flood's last second would miss a router to which it has just moved. The second is what [the manual](../../docs/rule-ends.md#counters-that-cover-too-much) says of a wider rule's drops. The simulator's check takes a silent router's drops for exported ones, so it does not allow for that doubt. The third needs a handover that leaves no second in doubt.

**Cost.** Nothing has changed.

**Tests.** `known_issue_a_besieged_subnets_rule_ends_on_time` and `known_issue_a_besieged_hosts_rule_ends_on_time` are expected to fail. Seed 3000870303 has passed since [the search for copies](../looking-for-copies.md) and the edges' messages changed, which moved its faults. Nothing was aimed at its cause, and `history/handover_restarts_subnets_count` still shows that.
