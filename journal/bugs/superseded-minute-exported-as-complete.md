# A superseded minute was exported as complete

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After late records, `export --customer acme` called a minute partial. Plain `export` called the same minute complete, with 6,000 of its 9,000 records.

**Cause.** A saved minute's own status never changes, and `superseded` stands beside it. A series folds the two together. The export of whole minutes, and the dashboard's view of one minute, read only the first.

**Fix.** Both show a superseded minute as partial.

**Test.** `a_superseded_minute_is_partial` in crates/front/api/src/traffic/report.rs, "a minute that later data has superseded" in crates/front/dashboard/tests/live.test.js, and `regressions/ops/export_calls_superseded_minute_complete.py`.
