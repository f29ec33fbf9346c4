# Planned work

## The problem

Stopping a site on purpose looked like losing it. It paged somebody, it could cost an election, and nothing said beforehand that a second site was already
down or that a router had no other collector. The losing options below were not built.

## What a drain changes

| option | against |
| --- | --- |
| Take the nodes out of the plan for a while. | Windows would be complete and rules `installed` without them. But a mistaken drain would then give wrong answers, and every folder would be stale twice. |
| A silence in Alertmanager. | It knows neither the leader nor the majorities, and `status` would still fail. |
| **A note in the controllers' log, on which no count or block depends.** | Chosen. The price is that rules stay `pending` while a drained enforcer is stopped. |

A drain runs out by the time in it, so its end needs no leader. Majorities are judged by one controller's view of health, which the log does not have. The log checks that
no other drain began meanwhile, since two that are each safe could lose a majority together, and that [every router is still heard](who-hears-each-router.md).

## Moving the leader

| option | against |
| --- | --- |
| A drained controller does not campaign. | If another fails, the only one with the whole log may be the drained one. |
| The leader falls silent, as one without witnesses does. | That is an ordinary failover, and it may win again. |
| **Raft's transfer, to a member that says it could commit without the leader.** | Chosen. A transfer starts a campaign even where elections are turned off, so a member that has not caught up ignores it. |

On a fake network with round trips of 80 ms, ten handovers took 662 to 685 ms until the new leader had committed. A killed leader's median there is 2.03 s.

The first check of safety looked at the controllers and each shard apart. A test then stopped a second replica during a drain, and could not end it: with a controller away, commits need a shard's
majority as [witnesses](rejoining.md). So a controller is no longer drained while a shard lacks its majority.

## Which alarms are expected

Each controller exports the drained nodes, and the alert rules leave those out. A node could not say so itself, since it is stopped. A controller with no leader exports none, as it could
not hear of an early end.

Two alerts name no node, those for partial windows and pending rules. At first a drain quieted them for every cause, which hid a lossy router or a stuck edge in another site for as long as the work lasted.
Replicas now count partial windows by the collector whose part lacked something, and the rule leaves out the drained ones. The leader counts the undrained edges that lack the newest rule and have installed nothing for ten seconds.
Counting the pending rules of each edge would have cost rules times edges. An edge that is merely full is left to `FloodwallEdgeFailing`.
