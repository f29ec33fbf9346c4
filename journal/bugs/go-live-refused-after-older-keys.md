# `plan go-live` is refused after files from before a key rotation are forced

This bug is open, and no fix has been tried.

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The folder's backup was from before a rotation of one machine's keys, and the controller's was from after it. The restore ended with `reload --force`. From then on `plan diff` listed a change of `key_generation`, which neither `reload` nor `plan pull` removed. After `plan alert-only`, `plan go-live` was refused for edits that are not in force, so blocking stayed off (2 of 2 runs).

**Cause.** `Registry::adopt` keeps the higher generation in the plan, and `Differences::between` compares that with the files' number. `plan go-live` requires that nothing differs.

**Test.** `ops/go_live_refused_after_older_key_numbers` is expected to fail.
