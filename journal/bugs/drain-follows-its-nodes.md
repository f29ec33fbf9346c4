# A machine's drain follows its nodes to the machine that replaces it

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A machine was drained for seven days, stopped and replaced. The new machine, which nobody had drained, was then killed with its controller and replica. `status` exited 0, in every run, and `drain --end` found no drain for that machine.

**Cause.** A drain keeps the names of the nodes that it had when it began, and no plan revises them.

**Fix.** A plan that gives a node another host takes it out of its drain, and a drain with no node left ends in the audit log. A new key or port changes nothing.

**Tests.** `a_plan_that_moves_a_node_ends_its_drain_and_a_new_key_or_port_does_not`, and `ops/drain_follows_nodes_to_their_new_machine`.
