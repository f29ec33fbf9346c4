# A machine's drain follows its nodes to the machine that replaces it

This bug is open, and no fix has been tried.

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A machine was drained for seven days, stopped and replaced. The new machine, which nobody had drained, was then killed with its controller and replica. `status` exited 0, in every run, and `drain --end` found no drain for that machine.

**Cause.** A drain keeps the names of the nodes that it had when it began, and no plan revises them.

**Test.** `ops/drain_follows_nodes_to_their_new_machine` is expected to fail.
