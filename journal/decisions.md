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

Whatever a controller has given the edges, it sees committed: a late, narrower commit leaves the rest as a widening. At first a follower proposed its own
filter after 1.5 s. That needs a read barrier and a prompt commit, and on a bad network it lost the race with the leader's settlement (seed 101, and 7 of 1,000 storms).
Controllers now hand overdue floods to one another, so whichever leads has them before it may settle. An edge that comes back in reach starts its wait again.

In 8 of 1,000 storms a settlement narrowed a filter, because every controller that knew of the widening had restarted. Edges now report their widenings, and the leader
commits them. Adopting whole filters from the edges would have mended both kinds with one rule, but any one of 400 edge machines could then block any customer.
So if every controller that knew of a new filter restarts before it is committed, and its flood is hidden, the filter is removed and the flood is proved again.

A working filter hides its flood, so its crossings stop. The first version dropped such a flood when its controller lost the majority. In simulator seed 117
an edge held a filter for 21 s and then lost it to a settlement in mid-flood. Drops over the limit now count as fresh evidence for a flood that has a
provisional filter. Drops under the limit do not: they may be the host's own traffic.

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
