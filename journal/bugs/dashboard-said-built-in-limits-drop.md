# The dashboard said that built-in limits drop a flood

**Found by** an independent, model-run test of the answers.

**How it showed.** The page of a row with no chosen limits said "Over a limit: drop", while a flood on it got only an alert.

**Cause.** The page did not read the row's `built_in`.

**Fix.** It names the limits that only alert.

**Test.** "a row's page does not say that limits which nobody chose drop a flood" in `crates/front/dashboard/tests/reports.test.js`.
