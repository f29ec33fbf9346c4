# Four rules for a change of rows

## The problem

Changes of single rows were built for speed, and model-run testers then broke them in a dozen ways. Each find broke one of four rules, so the rules were made true, and no find was mended by itself.

1. What is acknowledged is decided.
2. Traffic belongs to the plan of its own second.
3. Rows that a change does not touch do not notice it.
4. A flood that is blocked before a change, and owed a block after it, is filtered throughout.

No stored format changed. The wire has three more numbers, and the log one more kind of entry.

## What is acknowledged is decided

A gathered plan had its date, and its writers their answers, a second before the commit that handed it out. If the controllers lost their majority in that second, nobody went by it.

| option | outcome |
| --- | --- |
| Answer only once the plan is handed out. | It would delete the gathering. But a program that waits for each answer would get one change a second, where it has ten. Not built. |
| Hand out each amendment as a plan. | Ten times the work on every node. Not built. |
| Only the controllers judge by the gathered plan. | No false block, but the minutes of an outage would be saved under the former owners. Not built. |
| Every controller hands the gathered plan out as it stands, once its second is 3 s away. | Chosen. It costs nothing while commits are prompt. |

The first draft of that had a hole. An amendment can be proposed in time and committed after the outage, and so join a plan that the nodes already have. The replicas would have completed windows under the earlier form. So each offer now says which plan is *closed*, and only a closed plan ends a replica's promise. Windows in such an outage stay partial, as before, but they have the right owners.

A commit is stored by a majority, but a follower may not know that it is one. So the answer also waits until a majority have applied the date, as that to a pause does. That costs each change two more round trips between the controllers.

Controllers that may not vote cannot hand a plan out, since their logs may end in what was never committed. They refuse a proof under an earlier plan, unless the limit that it crossed is still as low. A flood over a raised limit waits until they can vote.

## Traffic belongs to the plan of its own second

Counts wait an hour for their shard, and plans were kept for five minutes.

| option | outcome |
| --- | --- |
| Always keep an hour. | Ten times the plans at ten changes a second, and much work on a node goes through all of them. Not built. |
| Each plan carries a history of owners. | It changes the stored plan, and is a second copy of the same facts. Not built. |
| Keep a plan until two replicas of every shard say that they will count none of its seconds again. | Chosen. A healthy cluster keeps what it did. |

One replica's word is not enough: it may have run alone, and forgotten windows that its siblings will yet get again. Plans that hold over 360 MB of large differences still go after five minutes, because to refuse changes could stop the one that replaces the shard's machines. A replica then leaves those counts out, and never names them by a later plan.

## Untouched rows do not notice

A shard took a sketch only if its whole plan routed as the window's did, and any removal changed the routes. That was meant to keep an address from counting on two shards, through two collectors' copies.

A narrower rule does as much: a shard keeps just the entries that the window's own plan would have sent it. So sketches and closes are translated as they arrive, and a window's sum is translated if its plan comes late. Filtering only when a window is read was the other option. It would have kept a window's total unknown until its sum was made, and copies, editions and minutes all use that total.

A window can still be complete if the plans differ only in names, in limits, or by idle rows that have gone. It cannot if a row was added or moved, since the collector never counted that row's traffic. Nor can it if anything was left out, because the bound on every count was reckoned from the larger total. A status is shared by all rows, so this is the one thing that they notice.

Two cases still cost untouched rows some counts, in windows that say so. If a collector has been cut off for so long that its plan is forgotten, a subnet's counter is left out wherever a narrower row lies in it. And if a whole shard misses a plan that moves or removes a row, while only some of the collectors do, the minutes that it saves meanwhile are not added to the other shards'.

## A blocked flood stays filtered

A rule let go of addresses at the commit, and their new limits came six seconds later. The replicas try to prove the coming rows meanwhile, but they missed those inside a second rule.

| option | outcome |
| --- | --- |
| Prove coming rows inside every rule. | It mends the one case, and leaves the gap wherever else a proof is missed. Not built. |
| Hand a rule down to the new rows. | It makes rules, records and pages with no evidence, and 256 of them for one split /16. Not built. |
| The rule and the edges let go a quarter of a second before the plan's second. | Chosen. A proof of the coming row then leaves no gap, and without one the flood has a new flood's deadline. |

In the tester's case the gap fell from 6 s to 0.4 s. A change of policy, an operator's order and a cover still follow a plan at its commit. A flood that its filter hides from the export has a new flood's deadline too, even under the same owner.

Two more faults were in what a rule means. It spared another customer's row whole, with its own customer's rows inside that, so now the narrowest row decides for each address. And a rule on a row that had gone was held only by the limit of the whole row around it, so now it has those of every target around it.

## The test

`changing_rows/twins.rs` in the simulator plays each seed twice under the same faults, once with five changes a second to other rows. One seed in four has a shard down for over five minutes.

Its seed 101 showed what no replica can avoid. A shard that hears no controller cannot tell whether they have stopped, or have changed the plan without it. It must save its minutes in the first case, so it saves them under the former owners in the second, and marks them as superseded once it learns. The token of a customer that lost addresses in the day before is now shown no such minute.

The wait for a majority at first failed the reload that replaces the controllers' keys, since that plan cuts them off from one another. Such a plan is not waited for.
