# Urgent work at the controllers

Several bugs were one mistake: a new flood's filter waited behind work that grows.

## Filters

A controller of 400 edges may send 500 provisional filters a second. [Restatements took them all](bugs/two-controllers-back-from-a-power-cut-blocked-nothing.md).

| option | against |
| --- | --- |
| Restate each rule only once. | An edge that had no room, or was away, would never get it. The first round would still delay new floods by up to 6 s. |
| Raise the allowance. | It is there because a storm's warrants fill the controller's link. |
| Sort restatements last, the newest first like the rest. | Those that had waited longest would never go. |
| **Give each unsent filter an errand. Those that stop a flood go first, then those whose rule may have ended, then the rest in their order.** | Chosen. A widening counts as stopping a flood, which it did not before. |

## Readers

| option | against |
| --- | --- |
| Let only a few requests run at once. | Most of a request's time is spent waiting for a leader or a replica, so one dead replica would stop all readers. |
| Publish an immutable copy of the state for readers. | Views need the decider too, which changes with every edge's report. A copy of 100,000 rules at each commit costs more than the readers do. |
| **Reserve room from an estimate before building, and view rules in batches, one reader at a time.** | Chosen. |

Answers that are being built share 256 MiB, at four times their text, and wait for it in turn for up to 20 s. One that is larger runs alone. A batch of views is 200,000 rules times edges, with a millisecond's pause after it, where it was 4,096 rules however many edges there were. A request for one rule or address views only those.

The customer file can be larger than any budget, so its rows are written as the client takes them. An answer that could never be kept is now a 400. A breakdown's size is known only once the replicas have answered, so its estimate goes by the plan's rows, and can be too low for subnets.

## Read, and not changed

- A busy controller takes in up to 256 events for each report that it judges. At four times the load that it sustains, every block still took at most a second.
- A panic while the log is applied would stop every controller at every start. No input that causes one is known. Skipping such an entry would need a copy of the state to go back to, and would hide broken invariants from the simulator.
