# An upgrade from 0.3.0 turned saved idle minutes into gaps

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A customer who was always in the file lost 12 of its 19 saved minutes, those up to the last reload under 0.3.0.

**Cause.** Only the newest plan of that version's snapshot was read, though it holds at least the one before it too.

**Fix.** Every plan in the snapshot says who was in the file in its time.

**What cannot be known.** At a reload, 0.3.0 forgot the plans that had ended over five minutes before, and its minutes do not list idle rows. Idle minutes from before the oldest plan that it kept stay gaps, and the changelog says so.

**Test.** `the_plans_that_an_old_snapshot_holds` in `crates/control/controller/src/tenure.rs`, and `regressions/ops/upgrade_from_030_turns_saved_zeros_into_gaps.py`.
