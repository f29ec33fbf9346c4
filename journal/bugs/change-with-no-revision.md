# A change that left the plan alone was lost

**Found by** three independent, model-run tests: of the API, of the operator's tools, and of a record of requests.

**How it showed.** A limit equal to the default, a note, an edge or a hook was acknowledged, had no audit line, never reached a folder, and was erased by the next reload. A false block followed.

**Cause.** Files were known by the digest of the plan that they made. Other changes overwrote the stored texts under the same number.

**Fix.** Files go by a digest of their texts, and every change is a revision with its own number and audit line. One that makes no new plan is not handed to the nodes, so it uses none of the room for plans and splits no minute. Entries that 0.4.0 logged are applied by its own rule.
A pull still takes no hooks, since a token could then plant a program. It leaves them in `hooks-in-force.toml`, and the folder cannot reload until that is dealt with.

**Test.** `a_change_that_leaves_the_plan_alone_reaches_every_folder_and_no_older_one_undoes_it` in `crates/front/floodwall/tests/folders/` fails on 0.4.0. So does the test of hooks beside it. The five scripts on this cause are right now.

**What failed, or is left.** My first version replayed a reload of 0.4.0 under the number before it, and so lost later plans in an upgrade. The kept folders did not show that. An upgrade of real processes did, and `released/v040.rs` now has a test.
A note that 0.4.0 stored and no folder got is still erased by that folder's first reload, because the texts that it was based on were overwritten. `plan diff` shows that such texts differ.
