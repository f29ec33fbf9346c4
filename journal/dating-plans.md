# A plan is dated after its commit

## The problem

A plan took effect six seconds after it was proposed. In one soak a reload was committed 24 s late, and ten windows that had been shown as complete had the former owners' counts. They could only be
[marked as revised](bugs/complete-taken-back-by-a-late-commit.md).

`a_late_commit_costs_partial_windows_and_never_wrong_ones` reproduces it in the simulator. It hands every row to another customer, and stalls the controllers' disks for 24 s at eleven moments
of the reload. The old code failed at the first: second 26 was complete under the former owner.

No commit has a deadline. Whatever entry carries the date can come after that date, so a second commit alone only moves the fault.

## The options

| option | outcome |
| --- | --- |
| A longer lead. | Every change waits for it, and a commit can be later still. Not built. |
| Replicas complete windows only while a leader says that no plan is due. | Every outage of the controllers would cost its windows and minutes. Not built. |
| The replicas promise to wait, and then the plan is committed with its date. | One commit. But a proposal that is lost leaves promises which somebody must prove void, and the date can precede the commit. Not built. |
| Commit the plan with no date, have the replicas promise to wait for it, and then commit the date. | Chosen. |

In the last, a promise is only ever made for a plan that is committed, and some leader will date it. So a promise needs no expiry and no answer: it ends when the replica has that plan or a later one.

Every controller tells the replicas of each waiting plan and its earliest second, also when they connect. A replica answers in its health report, so a new leader knows the promises at once. It tells its siblings too,
so that a promise outlives its process. Two promises of a shard are enough, because a complete window needs two replicas. A shard with fewer than two in reach is not waited for, since the plan may be
the one that replaces its machines.

The ledger, the tenure of rows and the customers' ids follow a plan when it is dated. Files are judged against the newest plan, dated or not, and a reload is answered once it has its date.
One date serves all the plans that wait, and only the last of them reaches the nodes. Many changes a second can so share a plan.

At first the new customers were found between the last dated plan and the last that waited. An independent check removed a customer and put it back within one date, and its token lived on.
Each waiting plan now notes its own new customers as it is committed, and a date takes all of them.

The design named a lead of three seconds. It stays at six, so that a date which the next leader must commit still comes in time, and costs no window.

## Measured

In the test above, no complete window has the wrong owner at any of the eleven moments. At two, the change itself is held up, and takes effect after the stall with no partial window. At two, its date is, and 19 windows are partial.
At the other seven both commits came first, and every window is complete. A reload costs one more commit and one round trip to the replicas.

## What remains

A shard that no controller reaches from before a reload until after its date cannot know of it. Nor can one whose replicas all restart while the date is held up, if the controllers have restarted too. Those windows are
[marked afterwards](bugs/complete-under-a-replaced-plan.md), as before. If the controllers lose their majority between the two commits, windows are partial until it returns.
