# The number of an abandoned plan passed as a base

**Found by** an independent, model-run test of the operator's tools, by reading.

**How it showed.** A test restored a cluster whose newest plan had only moved rows. A change that was based on a plan from after the backup was then taken without `--force`.

**Cause.** A restored plan is renumbered above those that nodes hold. Any number from the last edit to the newest plan counts as a base, since plans that only move rows have the same files. The abandoned numbers lay in between.

**Fix.** A base must also be the number of a plan on record. The controller checks that before it proposes, so old entries replay as they did, and `reload` does the same for a dashboard's download.

**What stays.** If no node at all keeps its folder, nothing knows the abandoned numbers, and new plans get them again. A request with such a number then has the same bytes as a right one. A digest names the files themselves, and folders use that.

**Test.** `the_number_of_an_abandoned_plan_is_no_base_though_the_restored_plan_only_moved_rows` in `crates/control/controller/tests/cluster/revisions.rs`, which failed before.
