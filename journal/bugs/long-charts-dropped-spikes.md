# Long charts dropped spikes

An independent, model-run test of the screens found it, in Chromium against routers with known totals.

**How it showed.** A flood of one minute was missing from a day's chart at about half of its positions.

**Cause.** A chart has up to 1,500 steps in about 500 pixels, and a step whose two ends round to one pixel has no area.

**Fix.** Where steps are narrower than two pixels, each is drawn as the highest of its group. The tip under the pointer still gives the one step.

**Test.** "a spike of one step is drawn wherever it falls" in `crates/front/dashboard/tests/live.test.js` reads the canvas at ten positions, and failed before the fix.
