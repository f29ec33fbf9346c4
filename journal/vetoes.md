# Vetoes and assents

## The problem

A controller sends a filter before it is committed, so it may lack a pause, a withdrawal or a plan that an edge already has.
In 0.5.0 the high bits of the rule set's version counted all three, and an edge worked out by subtraction which it had been.
Whenever it could not tell, it refused. Seven known issues and two simulator seeds lay here or beside it. A plan also voided
every decision in flight and resent the whole set, which ten plans a second would not survive.

## What replaced it

Each line was needed for the cases beside it. All of their tests failed on 0.5.0, except that the missed end had none.

| change | what it ends |
| --- | --- |
| The set lists the pause, and each target's last end, dismissal and suppression. An edge applies those that are later than the version by which a filter was judged. | An edge that had restarted refused all filters from a controller that had missed a plan. |
| A filter carries a digest of what the plan says of its target. An edge with a later plan compares its own. The ledger likewise checks each decision against the plan in force. | A plan no longer raises the version, or voids what it does not bear on. |
| A veto names the target's next id. A replica whose later set has no rule for a target gets a filter sent as if there were none. | A flood passed if the controller had missed its last rule's end. |
| Dismissals are committed, and void the proof. | A follower put back what the leader had dismissed. |
| Filters need the assent of a majority. A wide one needs an assent that was asked for after its proof. | A site that had just been cut off blocked a /24 for floods on its hosts. |
| A pause or a withdrawal is acknowledged when no controller that lacks it can hold an assent. | A filter came up to five seconds into a pause. |
| A controller with no leader gets vetoes from two replicas, and lends their plan to an enforcer that has none. One replica's copy will do if it equals the controller's own, which seed 33001948 needed. | Floods passed at an edge with an empty disk. So did that of seed 45003801, whose faults are the same before and after. |
| A controller signs its plans with a key that is made from its own. | A collector with one replica missed plans once the controllers had restarted. |

Seed 45003937 draws other faults now. Its old run shows two controllers that could not vote, and an edge on an old disk that took nothing until
they could. Which of the causes above kept it from that was not established. Its faults are staged with an intact, an old and an empty disk.

## A pause behind a cut

This was first thought impossible, since a controller cannot know of a pause beyond a cut. There were three ways.

| way | cost |
| --- | --- |
| State the five seconds. | A block after an acknowledged pause. |
| Ask a majority before every filter. | A round trip, up to 150 ms, on every block. |
| Let an assent hold for 500 ms, and make the operator's command wait. | A heartbeat or so for each pause and withdrawal, and 500 ms more just after a controller is lost. |

The third puts the cost where nobody counts milliseconds. Each assent names who else holds one, so a controller that has long been dead delays nothing.
Wide filters still pay the round trip, because their danger is the cut itself, and no command is there to wait for it. They have since come to pay it [only after a cut](wide-filters-at-a-distance.md).

The empty edge was also thought impossible, as it cannot know of a pause. But the replicas can, and they are running whenever a flood is proved.
If they have all forgotten it too, no running node knows of it, and the manual says so. Every running node is then just as it would be with no pause, where the flood is owed its filter. `a_pause_that_no_running_node_remembers` plays both.

## Bounds

8,192 vetoes are listed, beside suppressions. Past that one cutoff stands for the older half, and forbids only proofs that are older still.
A controller that is over 4,096 ends behind, with no leader, can therefore send a filter under an id that the commit then changes.

## Slow elections

A vote takes three round trips and two syncs, and Raft's timeout is 500 to 700 ms. At 400 ms each campaign was cut short by the next.
A setting that scales the timeouts was the plan, but the default would still have failed. Members now back off after two fruitless terms.
The one time on which safety rests, `CAMPAIGN`, stays a constant, and rose from 1 to 3 s.

openraft also silences a leader whose last acknowledged heartbeat was sent 700 ms ago, which is the normal state at 400 ms. A leader now
falls silent when it is not connected to a majority.

| simulated, 11 seeds each (21 in the first two), with `CAMPAIGN` at 5 s | median | longest |
| --- | --- | --- |
| one site | 1.3 s | 1.4 s |
| round trips of 80 ms | 2.0 s | 2.2 s |
| 300 ms | 3.8 s | 5.5 s |
| 400 ms | 7.0 s | 7.0 s |
| 500 ms | 8.4 s | 8.4 s |
| 400 ms, five members | 7.5 s | 15.7 s |
| syncs of 1 s | 12.4 s | 14.4 s |

With 5 s, a wiped member of five took over ten seconds to rejoin beside a dead one. All of these cases also elect with 3 s.
