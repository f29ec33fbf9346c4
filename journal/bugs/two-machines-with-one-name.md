# Two machines had one name

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Two operators each added a collector. One reload was refused, but both machines were admitted as `collector-1`. While the real one was dead, the idle one closed its windows as complete zeros.

**Cause.** Each folder picks the next free name, and both keys had generation zero.

**Fix.** `add` draws the first key's generation at random, from a range in which only the plan's own is valid. A replacement's generation lies above that range, so it still works before its reload. Plans and certificates keep their formats.

**Rejected.** The time as a generation: two commands can run in one second, and the later key would win even if its reload is refused.

**Test.** `a_node_that_another_folder_added_under_the_same_name_is_refused` in `crates/front/floodwall/tests/folders/`, and the one in `crates/base/keys/src/generation.rs`. The script is `regressions/ops/two_operators_add_a_collector.py`.
