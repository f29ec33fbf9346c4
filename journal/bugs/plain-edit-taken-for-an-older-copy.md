# An edit that took nothing back was refused as an older copy

**Found by** an independent, model-run test of plans, restores, keys and tokens.

**How it showed.** `customer set` added a trial and raised another customer's limit. The trial's row was deleted and reloaded. A later edit of that limit was refused for lacking the trial. The fix for [older copies](older-copy-borrows-a-base.md) had brought this in.

**Cause.** A pulled change was forgotten only if the files in force took back every later pull too.

**Fix.** When files come into force, each pulled change that they lack is forgotten.

**Test.** `a_change_that_the_plan_in_force_lacks_too_is_not_missed` in `crates/base/config/src/pulled.rs`. The script is `regressions/ops/plain_edit_refused_as_older_copy.py`.
