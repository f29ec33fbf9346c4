# Decisions in the log, and filters that do not lapse

## The problem

Five failures of 0.3.0 had two causes.

| failure | cause |
| --- | --- |
| 20,000 victims stopped all commits. | The log held crossings. Every controller judged each again as it applied the entry, and with the budget spent that was a pass over all rules for each flood. Raft's messages waited in the same inbox as the evidence. |
| A filter lapsed after 9 s on full disks. A widening waited for the commit. A late commit narrowed a filter. Two controllers of three blocked nothing after a power cut. | A provisional filter was a guess with a timer. It was sent once, from the first crossing, and only by a controller that had a leader. |

Judging in the log had a further price: there were three cover algorithms, because an old entry must keep its effect.

## Decisions

The leader now judges, and the log holds what it decided: this filter starts, replaces these rules, ends these alerts. Applying
that checks only that nothing it touches has changed since the version that it was judged against.

| guard against an operator's command that gets in between | |
| --- | --- |
| Void the whole entry if the version has moved. | One line. But a script that adds rules without a pause could starve every automatic one. Not built. |
| **Void a decision whose own target has moved,** and the whole entry only after a pause or a new plan. | Chosen. |

A first version let a decision wait for the leader's confirmation of its majority. `flood_that_ended_while_there_was_no_majority_leaves_no_rule`
then committed evidence that was over 10 s old, which the old log had refused as it applied the entry. Evidence now counts for 9 s, and a decision
that is not in the log within one more is dropped.

0.3.0's entries after its last snapshot must still give the same rules under the same ids, so its judgement survives in `ledger/v030.rs`, written
in terms of the new decisions. A log of 300 random commands that 0.3.0 wrote gives the same rules, alerts, history and events.

## Covers in one sort

Among targets sorted by row and address, the cover of each adjacent pair is a branching point of their trie, and taking it saves exactly one place.
Every cover inside it is smaller. So "merge the tightest pair, and repeat" is the same as sorting the pairs once and taking as many as are needed.
See [the budget](rule-budget.md#all-at-once) for the figures.

A flood's size is not known at its first proof, which comes as soon as it is over the limit. It qualifies for the last tenth when a later crossing
shows 9.5 times the limit. Crossings are lower bounds, so asking for ten would shut out a flood of exactly ten times.

## Who ends a provisional filter

| option | against |
| --- | --- |
| A timer, renewed by the controllers. | It lapses when they are all away, which is when the edge should keep what it has. It also costs a message to every edge every few seconds. |
| Each controller's set mirrored at the edge, and the union held. | The filters of a controller that dies have no owner, so a second rule is needed anyway. |
| **The edge says that one is overdue, and the leader commits a settlement.** | Chosen. It costs nothing while commits are prompt, and it is by construction a leader that can commit. |

A settlement is part of the entry with the leader's decisions, so it cannot arrive without them. It carries the time of its proposal, because an entry
that was stuck for a minute knows nothing of the filters that came meanwhile.

A settlement at first removed every overdue filter, and the controllers tried to make sure that the leader knew of each one by then. Followers handed overdue floods to one another, a new leader waited 3 s,
an edge that came back in reach started its wait again, and edges reported their widenings. Each of those mended a seed. The kind remained, in 16 of 10,000: a working filter hides its flood, so once
the controllers that knew of it have restarted, or let go of it while cut off, nobody has any evidence.

## The edge keeps the proof

| option | against |
| --- | --- |
| Adopt whatever filter an edge reports. | Any one of 400 edge machines could block any customer. The rule would have no evidence, and no limit to count quiet seconds against. |
| Write each provisional filter to the controller's disk. | The commit is usually late because that disk is slow or full. |
| **The filter carries its flood's proof, sealed with a key from the log.** | Chosen. It adds about 130 bytes to a provisional filter. |

A settlement now removes nothing. It makes the edge present the *warrants* of its overdue filters, and a filter goes only when the leader has looked at those and dismisses it by name. That replaced all four
mechanisms above. Edges do not present warrants before a settlement, because in a storm on slow disks 400 edges would each send 2,700 of them every second.

An old proof must not block a customer at every edge for another minute, so adoption needs one of these:

- The evidence is under 10 s old.
- The flood was seen in the last 60 s, and either the filter has dropped something or a controller in touch with a majority still renews its warrant.
- The edges together are dropping more than the limit, or this one cannot count.

The first version had no renewal. `two_of_three_machines_that_return_from_a_power_cut_block_without_voting` then lost a filter that had dropped nothing, since the controller that stood behind it did not become the leader.

An edge that the flood does not cross has dropped nothing, and in S8000223 its filter was dismissed 30 ms before another edge's drops had the rule adopted. The leader now hears a target's orphans for 1.5 s before it dismisses any.

Five of the six recorded seeds pass. In R7001379 the filter is at an edge that the flood does not cross. It has dropped nothing, every collector is dead, and it is dismissed, which lets nothing in.

Before that hearing, 4 of 1,500 new seeds still lost a filter, and all four pass with it. With it, none of 1,200 new storms and none of 10,000 new seeds lost one. Two of those 10,000 narrowed a filter (11004392 and 11008131).
Warrants travelled in a list of their own and were matched to filters by target, so a widening that came in one message with its rule's confirmation got none. Each filter now carries its own.

## A blackhole inside a cover

A cover is never blackholed for its size, since that would take its innocent addresses off the air. So merging a blackholed rule into one let the largest flood back onto the links for good. Such a rule now keeps its place,
and the cover goes around it. Diverted rules are still merged, because their cover is at least as large and steps up again within seconds.

## Widening by chance

Replicas can name different classes for one flood, and a union of every answer would drift wider by chance. A crossing adds classes only if what the
present filter leaves of its traffic is over the limit, or if it was proved against at least that filter.

## Blocking without a vote

A controller that may not vote replays its own disk, committed or not, and judges against that. The danger is a controller that missed a pause. Every committed
entry is on a majority, so the controllers in touch compare their logs four times a second, and only the longest speaks. An old copy of a disk can defeat that, if the
only other holder is away; the edge then still refuses the filter if it heard of the pause. The rule about voting is unchanged.

## A flood that comes back as its rule ends

Readings are two seconds old, so the count cannot see it. Replicas now send a crossing for a ruled target that goes over its limit again. That is not enough on a slow
disk: whichever entry is the last can take any time to commit, so no number of phases helps. The first version let that crossing start the next rule, in the same write as the removal. It was wrong: such a crossing has passed no
test of chance, and the black-box checker saw a host at 0.9 times its limit get a new rule as its old one ended. It now only holds a rule. If the rule ends all the
same, the replicas hear of that at once and the edges 3 s later, which leaves time to prove the flood properly.

## Measured

Real processes on loopback, an unoptimised build, on a shared machine.

| input | 0.3.0, as reported | now |
| --- | --- | --- |
| 20,000 victims in 2,000 rows | commits stop | all behind 2,700 filters at the look after 2.4 s; no failed commit |
| 50,000, IPv4 and IPv6 | | all behind 2,700 filters after 2.4 s and 3.8 s |
| three protocols, every sync 2 s | stopped after 6 s | 0.53 to 0.65 s |
| two of three machines back | nothing blocked | a filter in 60 of 60 looks, from 3 s after the onset |

With the new detector and an optimised build, 50,000 victims of either family were all behind filters at the look after 2.5 to 2.8 s, and a new flood at 1,000 times
its limit was blocked in 0.04 to 0.06 s. With 50,000 victims in as many rows, 2,700 had filters and the rest alerts.

In one run with 50,000, an edge held 2,983 filters for 4 s: provisional ones that covers had made needless, which it gave up only at the whole budget. It now gives
them up at nine tenths.
