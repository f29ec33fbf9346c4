# A faulty customer file kept a controller from starting

**Found by** the project's own review. An independent, model-run test of the operator's tools reached it by upgrading with bundles that 0.4.0 had misread.

**How it showed.** After an unfinished edit, a restart left the cluster with no controller, though each disk had the plan.

**Cause.** The files were read before the log, and any error ended the process.

**Fix.** A controller that has run before logs the error and starts without customers of its own. Such files become no plan, and `status` lists them as not used. One with an empty disk still refuses to start, since it may have no plan to fall back on.

**Test.** `a_controller_with_a_faulty_customer_file_starts_only_if_it_has_run_before` in `crates/front/floodwall/tests/folders/`. The script is `regressions/ops/upgrade_mend_misses_bundles.py`, which needs version 0.4.0.
