# A stale bundle replaced the plan at a restart

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A folder that had never reloaded renewed its tokens and copied its bundles. The restarted controllers went back to plan 1, and ended a rule.

**Cause.** Its bundles had no `based-on`, so the hosts' newer one stayed beside the old files.

**Fix.** `init` writes a `based-on`, and every controller's bundle has one, which says `first` if need be. A copy therefore always brings its own base.

**Test.** `a_stale_bundle_does_not_borrow_the_base_of_the_one_that_it_overwrites` in `crates/front/floodwall/tests/folders/` fails on 0.4.0. `regressions/ops/stale_bundle_replaces_plan.py` is right now.

**What failed, or is left.** I did not put the base inside the files. People generate them, and the manual's way back to an earlier file is to copy it in. So old files that are copied into a current folder with no `based-on` of their own count as an edit.
