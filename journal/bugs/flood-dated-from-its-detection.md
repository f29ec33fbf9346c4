# Behind a flow cache, a flood was dated from its detection

**Found by** an independent, model-run test of the answers.

**How it showed.** The dashboard and `attacks` said that a flood began 30 s after its onset, and `attacks --from --to` around the flood found none.

**Cause.** All three went by the time of the rule, though the record has the flood's first second.

**Fix.** They go by that second. Records are stored by the time of their rule, so a search reads ten minutes beyond `to`.

**Test.** "a flood that was detected late is dated from its onset" in `crates/front/dashboard/tests/reports.test.js`, `a_search_goes_by_the_floods_onset` in `crates/control/attacks/src/tests/late.rs`, and `regressions/api/attacks_dates_flood_from_detection.py`.
