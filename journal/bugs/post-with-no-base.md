# Files with no base undid each other

**Found by** an independent, model-run test of the API and the command line.

**How it showed.** Two scripts each posted the same plan with one more customer. Both got 200, and the first customer was gone.

**Cause.** A post with no `based_on` was taken whenever the plan in force had come from another like it.

**Fix.** Such files replace only the first plan. After that the answer is 409, which says to send `based_on` or to force. The exception for files that only add rows went too, since they can bring a removed customer back.

**Test.** `files_that_name_no_base_replace_only_the_first_plan` in `crates/front/floodwall/tests/folders/` fails on 0.4.0. `regressions/api/unbased_reload_undoes_change.py` is right now.

**What failed, or is left.** A script for 0.3.0 must keep working, and stale files must never replace the plan. The same bytes can be either, so both cannot hold. This takes the safe side.
