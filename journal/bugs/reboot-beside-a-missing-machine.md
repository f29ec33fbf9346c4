# A machine that rebooted beside a missing one never rejoined

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One of three machines was drained and stopped. Another restarted on its own disk, and no change was accepted for 75 s.

**Cause.** A controller's disk is proved current by two replicas' memory, and one of those had rebooted with it.

**Fix.** The two controllers [pledge beforehand](../changes-once.md#a-machine-that-reboots-beside-a-dead-one) to tell each other of every mark. A crash beside a machine that is not drained has a twin, and still waits.

**Test.** `a_machine_that_reboots_beside_a_drained_one`, `a_machine_that_stops_in_good_order` and `pledges_lose_nothing_either` in `crates/control/consensus`, and `regressions/ops/rebooted_machine_never_rejoins.py`.
