# A storm at a full FlowSpec edge

**Problem.** `edges/full_edge_stops_blocking_after_a_storm PROGRAM 10000 500 3000` floods 10,000 hosts for 15 s, and is judged at the router. On three saturated cores, two release runs had 91 and 159 victims whose filters lapsed, and 140 and none that were never blocked. In 0.7.0 they had 54 and 2 lapses, and no victim went unblocked, but 8 of 60 other floods did.

The runs below are of a development build, on four cores of a machine with two to six times as much work as cores. They vary widely.

| build | victims whose filter lapsed | victims never blocked |
| --- | --- | --- |
| before | 0, 12 | 22, 38 |
| standing claims, and covers in every round | 0 in five runs | 23, 84, 0, 25, 0 |
| also, covered hosts are admitted last | 0, 0 | 0, 22 |
| also, covered hosts are judged last | 0 in five runs | 0 in five runs |

In the last row the median victim took 3.1 to 4.8 s and the slowest 4.2 to 5.6 s. Other customers' floods took up to 3.0 to 5.6 s. So the storm is still late on such a machine. It makes about 14,000 updates, since the budget is filled with hosts' rules and then merged in several rounds.

## Lapses

The router's log showed hosts' routes going at 1.0 s, just as the first commits came, and returning 2.4 s later. The edge ranked a provisional filter behind all that was committed. A commit for other floods therefore took its routes, and so did its own commit if others came earlier in that one. With one route to a rule there was a second way, since the enforcer gave up provisional filters to keep to the budget in rules.

| option | against |
| --- | --- |
| Commit floods in the order of their provisional filters. | Several controllers send those, and a proposal may be on its way when the next one goes. |
| The edge remembers each filter's turn. | A restart of the enforcer forgets it. |
| Never withdraw a route that a waiting claim asks for. | Such routes would fill the last tenth, and leave no place for a cover to come before its members go. |
| Always put claims that have routes first. | A redirect and a fingerprint keep places for which they have no route, and could lose them for no gain. |
| **Grant in the order of the commits. If that refuses a claim that has a route, grant again with those claims first.** | Chosen. It costs a second pass at a full edge. |

This gives up a part of the rule that [the routes follow from the rule set alone](safe-routes.md#what-fits). While routes stay short, two edges that got provisional filters in different orders can lack different rules, and each says which. If GoBGP restarts with the enforcer, the order of the commits applies again.

A property test plays provisional filters, commits in any order, covers, growth and restarts at an edge of 20 routes. It failed at its seventh step before. It also failed the first version, in which a large flood's refused ordinary claim kept a free place that its large claim then needed.

A simulated or nftables edge counts rules, and cannot have one wait. It still [gives up](rule-budget.md#all-at-once) a provisional filter whose place the leader has given away.

## Covers that waited

The leader made a full edge's covers only in a round with no other decision, and a busy leader in a storm has few of those. They are now a command of their own, ahead of the others. Widenings go with them, since a cover that lacked a provisional widening would end it at the edge. With that, and with provisional filters leaving their routes to a cover at once, one run each way gave 16,400 and 12,700 updates.

## Victims that were never blocked

These were not the edge's. Their attack records showed proofs 7 to 16 s after the onset, and with a flood of 30 s all were blocked. The same hosts came last in run after run, which first suggested a collision in the table of signs. They were only the last of their rows.

The second guess was the queue for admission, and reordering that was not enough. A trace of the replicas then showed hosts that were admitted at 5 s and proved at 10 to 17 s. Covers had come to stop nearly all of the storm by then, but each host inside them still had its turn first. Those hosts now go last for admission, and are judged in the round of the calm targets, which gets a seventh of the time that new floods do. They are still proved, since a cover may miss their protocol, and such a flood now waits longer at a replica that is short of time.

A storm now gets its [covers ahead of need](covers-ahead-of-need.md), in about 600 updates.
