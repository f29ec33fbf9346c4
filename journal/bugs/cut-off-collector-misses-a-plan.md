# A collector that heard no controller hid floods on new customers

**Found by** an independent, model-run test of the cluster's record under faults.

**How it showed.** A collector reached all replicas and no controller. A reload added a customer, and ten times its limit was not blocked in 15 s.

**Cause.** Plans came only from controllers, and a collector sends nothing for an address that is no customer's under its own plan.

**Fix.** Replicas offer their plans to the collectors too. A collector takes such an offer if it is newer than any controller's, two replicas make it, and both send the same bytes. So one breached replica still cannot change customers or members.

**A trap.** After a restore, replicas that ran on hold a plan with a higher number and perhaps the old controllers' addresses. Passing that on could strand a collector. So a replica offers only what a controller is offering it.

**Cost.** Each replica encodes each plan once, away from its event loop, and keeps the compressed bytes. A collector that reaches only one replica needed [another fix](collector-with-one-replica.md).

**Tests.** `relay.rs` in `crates/base/node/tests/cluster`. Its first version cut one direction only, and the collector then waited for the controller whose offer it had heard until that connection timed out. That case has its own test. The script is `regressions/history/cut_off_collector_misses_new_customer.py`.
