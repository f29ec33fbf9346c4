# A machine that reboots beside a drained one does not rejoin (open)

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One of three machines was drained and stopped. Another restarted on its own disk, and no change was accepted for 75 s.

**Cause.** A controller's disk is proved current by two replicas' memory, and one of those had rebooted with it.

**Fix.** There is none. Pledges between the two controllers mended it, but caused a worse bug and [were undone](../changes-once.md#pledges-which-were-undone).

**Test.** `regressions/ops/rebooted_machine_never_rejoins.py` is expected to fail.
