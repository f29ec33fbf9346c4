# Matches from the ledger to the edge

## The problem

A filter was a set of classes with one action. Sets only grow, so replicas, controllers and edges could join them in any order, and nothing
ever had to be taken back. Finer matches break that: three replicas choose slightly different ones for one flood, a flood that changes its shape
needs old ones removed, and routers install about 250 routes a second. The single action also gave wrong answers. An operator's rate limit of
10 Gbit/s on TCP was applied to an NTP flood that the row would have dropped.

The options below were compared by reasoning and by the tests named. None of the losing ones was built.

## Joining what three replicas choose

| option | against |
| --- | --- |
| The union of all that is heard. | It joins in any order, but trebles the routes and the collateral, and can never drop a match. |
| The newest wins. | Three replicas then change the routes three times for each shape, and again with each repeat. |
| Compare and swap against the committed selectors. | Nothing can change while a commit is slow, unless a timer lets a later proposal through. An edge has no such order to go by. |
| **A generation: one more than that of the fingerprint which was judged.** | Chosen. A higher one replaces, and of equal ones the first stays. Ledger, controllers and edges use one function. |

The classes stay beside the fingerprint as its coarse form, and still only grow. A replica that knew of no filter may have seen only what gets past
it, so its fingerprint must not replace one that hides a flood. It adds its selectors in other classes, and past eight the coarse form is used.

A follower takes the fingerprint that the leader says it has sent, so a failover before the commit changes no route. If that word is lost too, the
new leader's own first choice replaces it once.

That left two ways for a flood to get through, which [Giving up a match](giving-up-a-match.md) closes.

## An edge that is short of routes

An edge's choice of routes follows from the order of commits, and no change may make an old claim cost more. A fingerprint's cost changes all the time.

| option | against |
| --- | --- |
| Claims for the fingerprint's routes. | A replacement that needs more displaces the newest flood, or else waits at the back while its own flood passes. |
| Every fingerprint gives way when few routes are left. | Most cost one route, as their protocol does. Exchanging 2,700 of those gains nothing, and would keep a router busy for 20 s. |
| **Claims for the coarse form, with fingerprints put in their place afterwards.** | Chosen. Only routes beyond the coarse form's come from what is left over, and enough stay free to replace the largest, new before old. |

With a budget of 40 and three matches a flood, twelve floods keep their fingerprints, and all 36 are blocked as the rest give way. A model of a router
drops every flood after each single update, there and in 16,000 random replacements.

With every route in use, its last tenth included, an old route went before its replacement came. Tests then showed gaps with a place to spare as well. A route for a new protocol took it, or
the wrong protocol's route went, or a cover's members went while an ended rule's route was still there. Withdrawals now follow the order of their successors, so one place is enough. For none:

| option | against |
| --- | --- |
| Keep one route free. | A large flood passes for as long as the edge is full, to save one update. At a budget of 10 that route is the whole last tenth. |
| Make every fingerprint coarse before the last place is taken. | Thousands of services lose their protocol each time that the edge fills, and a signature that widens still needs an exchange. |
| **Narrower matches wait for a place, and only a widening goes ahead.** | Chosen. The edge lists the matches that it really has. |

At first the enforcer remembered the wider matches, so a restart made the exchange after all. Saving them would not survive a lost disk, so they are now decoded from the routes that GoBGP holds.
A route is kept if it holds a new match and lies within the rule's coarse form. My first version asked it to hold the coarse form of a fingerprint that had no room, and a test found the gap in that.

A widening with no place free [cannot avoid its gap](safe-routes.md#what-cannot-be-had-together).

An operator's match is never made coarse, and has its own turn. At first it would have used its rule's old grant, and so displaced the newest filter.

## When a rule ends

The account took all traffic of a matched class to be among the drops, and used the larger of the two. Behind a fingerprint and an edge that hides its drops,
usual traffic of 0.6 times the limit and a dropped flood of 0.6 would then have counted as quiet. Adding them is safe, but counts twice whatever is both
exported and dropped, so usual traffic of 0.7 with a collateral of 70% would hold its rule for ever. Replicas therefore say how much of the export the
selectors hit. Where they cannot, the filter is lifted to look after 30 minutes.

At first that word was used only for a rule's own classes. The simulator's sieges then kept rules for half an hour: usual TCP that a fingerprint dropped was
taken for hidden SYNs, or for a hidden flood on a narrower target. It now explains drops wherever the export of a whole class does.

## Operators

Each thing that an operator asks for is an order with its own action and end, and the filter is worked out from the orders and the flood's matches. A second
operator adds to the first, where that used to be refused. Only matches that are at least as strict as the row's action count as an answer to a flood.

A withdrawal used to name only the rule's id, which survives a takeover. It can now name a revision. The rule's version would not do, since each new
fingerprint raises it, and a dialog would be refused throughout a flood.
