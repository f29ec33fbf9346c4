# Ends that cannot be told from a flood

**Found by** reading the code, and the manual's own warnings. In each case two situations send the same bytes, so no fix suits both.

**An edge that neither counts nor exports its drops.** A lasting flood and one that is over both show nothing. Never lifting the filter makes every block there permanent, and fills the budget. So it is still lifted after 30 minutes, and a lasting flood passes until it is proved again. `a_lasting_flood_behind_an_edge_that_hides_its_drops` shows it. Telling them apart takes counters from the router.

**A rate limit with many edges.** 600 are seen and one edge drops 540, against a limit of 1,000. If routers export before they drop, the traffic is 600. If they export after, 600 passed ten edges and the traffic is 1,140. The rule is held and says why, which is the safe side. `no_more_passes_a_rate_limit_than_its_rate_at_each_device` has both. Counting what a rate limit passes would be a new feature.

**A flood that is split between exporting and posting edges.** What one shows and the other counts may be the same packets. Their sum could blackhole a customer whose flood is under the size, so a step up takes the larger. Knowing which router is behind which edge would be a new feature.

**A dead edge, a silent router and a controller's restart.** Missing records and drops count at their peak for up to ten minutes, and a failover may restart the count. That is what is promised. Rules that went 78 s after floods under slow disks are explained, by reading only, by the count starting at the commit.

**The checker's `wide-row`.** Two rules had once stayed over a minute too long there. On a debug build and a very busy machine, one of five runs passed. In the two that were traced, the counts restarted as the carpet began on the /11, because its shard's replicas fell behind, and a second had no reading or lacked deltas. Such a second is not quiet, so this is the known issue of starved replicas. It was not run on a release build.

The last three moved from the known issues to [the manual](../../docs/rule-ends.md).

**A second review** looked for an early end or a wrong answer among these. The lift to look is the only one that lets a flood pass, and no fix exists for it. Starved replicas are a known issue. The rate limit, the missing nodes and the slow commit only hold a rule longer. The split flood stays filtered, and merely does not step up.

**A router that joins in a flood's last second.** Its records are the same whether they are new usual traffic, or the flood moving to that router. If it then falls silent, the first is owed an end and the second a hold. It counts as a carrier, which is the safe side (`a_router_whose_traffic_begins_in_a_floods_last_second_may_be_carrying_it`).

**A total's rules and a silent router.** The other shards send a total's home only sums, so no router is known not to have carried its flood. Each may therefore hold the rules for ten minutes, as promised. It is given up by the same code as in `a_router_whose_share_nobody_remembers_holds_a_rule_for_ten_minutes`. A later reading [did not agree](../known-issues-of-0.6.0.md), so this stays a known issue.
