# A controller was ready before it had the attack records

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Each controller in turn got an empty folder, and the next was touched only after `/healthz` said 200, as the manual says. All five attack records lost their curves and totals.

**Cause.** Copying began 5 s after the start, and readiness did not wait for it. An attack that went on was never copied at all.

**Fix.** Readiness waits for a whole copy from one other controller, and from both on a new disk. The database notes that it is new until then, so a restart in between changes nothing. The first copy includes the attacks that go on, and raises this controller's running sums of drops to the peer's. A database that proves damaged in use is set aside and filled the same way.

The sums are raised 0.3 s after they were read, since a report that the peer has counted and this controller has not would count twice. So they can be short by a report.

**Test.** `records_of_ended_and_lasting_attacks_outlive_one_disk_after_another` in crates/front/floodwall/tests/attack_records.rs, and `regressions/ops/ready_before_attacks_copied.py`.
