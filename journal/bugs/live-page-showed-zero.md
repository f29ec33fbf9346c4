# The live page showed 0 pps behind late routers

An independent, model-run test of the screens found it, in Chromium against routers with known totals.

**How it showed.** With routers that export 1.5 s late, 8 Mpps read as "0 pps" and "No traffic was counted" under a green Live. With 1 s flows it read 55% of the truth, unmarked.

**Cause.** `current()` looked for a settled second among the last three only, and then took an open one as if it were exact. The server also looked again at a second older than four only when its age had doubled, so it sent late seconds later still.

**Fix.** The figures are those of the newest settled second, with its age, and the header says Delayed once that is over 4.5 s. An open second is used only if it already holds a quarter more, so that a flood shows early behind flow caches. It always has `≥` and "still growing". On every tick the server follows the next second to settle.

**Tests.** The first two of `crates/front/dashboard/tests/live.test.js` failed before the fix. `series.test.js` had a test that demanded the fall back to an open second, and it now demands the opposite.
