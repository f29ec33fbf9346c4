# `status` found no problem while no page could be delivered

**Found by** an independent, model-run test of the API and the command line.

**How it showed.** After 70 s of failed calls, `status` exited 0.

**Cause.** Only the leader's metrics and log knew of it.

**Fix.** The leader commits why a hook fails, or gave up a call, so every controller lists it.

**Test.** The test of [`Retry-After`](retry-after-ignored.md). The script is `regressions/api/status_silent_on_failing_hook.py`.
