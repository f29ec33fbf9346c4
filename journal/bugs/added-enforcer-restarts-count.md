# Adding an enforcer restarted every count

**Found by:** An independent, model-run test of the core.

**How it showed:** A rule went 108 s after its flood.

**Cause:** The rule's own time of installation was taken as proof that the new edge had had the filter before it existed.

**Fix:** That time says nothing of an edge that was added later.

**Test:** `an_enforcer_that_is_added_restarts_no_count` in `crates/control/rules/tests/lifecycle/shares.rs`, and `regressions/rules/added_enforcer_restarts_quiet_count.py`.
