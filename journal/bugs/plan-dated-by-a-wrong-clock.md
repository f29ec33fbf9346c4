# A plan was dated by a wrong clock

**Found by** an independent, model-run test of the controllers.

**How it showed.** A reload through a controller that had just started, with a clock an hour fast, took effect after an hour. So did every later one.

**Cause.** A proposal did not wait for true time, and each plan waited for the one before it.

**Fix.** Every proposal waits for true time, or gets a 503. A plan does not wait for one that is due over a minute ahead.

**Test.** `a_controller_that_has_just_started_does_not_date_a_plan_by_its_own_clock` and `a_plan_that_wrong_clocks_dated_holds_up_no_later_one` in `crates/control/controller/tests/cluster/revisions.rs` each fail without their half. `regressions/rules/wrong_clock_dates_a_plan.py` is right now.

**What failed, or is left.** My first test passed without the fix. It now checks that it has reached a controller which can commit and has no true time.
