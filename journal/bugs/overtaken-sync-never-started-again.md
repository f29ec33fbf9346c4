# A sync that was overtaken never started again

**Found by** an independent, model-run test of recent fixes.

**How it showed.** Of two syncs at once, one exited 1 after 15 s, and its prefix had no owner.

**Cause.** Every attempt had the request's idempotency key, and the log answered each with the first one's refusal.

**Fix.** The log does not remember that files for a numbered version were stale. Versions only rise, so those files can never be taken later. A key for each attempt would have let two tries each make the change.

**Test.** `regressions/ops/sync_that_loses_a_race_never_starts_again.py`.
