# Floods that a cover blocked stayed listed as alerts

**Found by:** An independent, model-run test of the controllers.

**How it showed:** 15 s after a pause ended, 8 of 12 blocked floods still said that blocking was paused.

**Cause:** A cover ended only the alerts of the floods that were waiting as it was made.

**Fix:** At each count the leader ends every alert whose flood a rule now matches.

**Test:** `a_flood_that_a_cover_has_come_to_block_is_no_longer_an_alert` in `crates/control/rules/tests/lifecycle/account.rs`, and `regressions/rules/alert_outlives_its_cover.py`.
