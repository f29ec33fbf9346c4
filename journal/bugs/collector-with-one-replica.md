# A collector that reached one replica and no controller missed reloads

**Found by** the work on [plans for cut-off collectors](cut-off-collector-misses-a-plan.md).

**How it showed.** The collector kept its old plan, and so hid floods on new customers. Since [outdated settings are doubted](missed-plan-blocks-a-trusted-source.md), a change of the trusted sources or of `[exporters]` hid all its floods.

**Cause.** A plan from the replicas counted only if two sent it, so that one breached replica could not change customers or members.

**Fix.** Each controller signs its offer and the hashes of its plans. Replicas pass the signatures on, and a collector takes one replica's plan if a controller that it has heard has signed it. A collector cannot start without hearing a controller, so it stores no key.

**Rejected.** A key from the replicated state would outlast a restore, and a breached replica could then replay a plan of the abandoned history. So each controller draws its own as it starts. If all of them restart while the collector is cut off, it needs two replicas as before. No block is promised to a collector without that majority.

**Tests.** `a_collector_that_reaches_one_replica_and_no_controller_gets_a_new_plan` in `crates/base/node/tests/cluster/relay.rs`, which was expected to fail before. `one_replicas_word_changes_no_plan` used an honest replica, whose plan is now signed, so it now has the replica forge one.

**What is still open** is shown by `known_issue_a_collector_that_reaches_one_replica_...`.
