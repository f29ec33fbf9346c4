# `plan go-live` was refused after files from before a key rotation were forced

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The folder's backup was from before a rotation of one machine's keys, and the controller's was from after it. The restore ended with `reload --force`. From then on `plan diff` listed a change of `key_generation`, which neither `reload` nor `plan pull` removed. After `plan alert-only`, `plan go-live` was refused for edits that are not in force, so blocking stayed off (2 of 2 runs).

**Cause.** `Registry::adopt` keeps the higher generation in the plan, and `Differences::between` compared that with the files' number. `plan go-live` requires that nothing differs.

**Fix.** One function, `members_after`, says which generations a plan gets when it follows another. The log and the comparison both call it, so a difference is only what a reload would really change. Writing the higher number into the files was the other option, but a forced reload would then keep other texts than it was given.

**Test.** `ops/go_live_refused_after_older_key_numbers`.
