# A rate-limited flood was reported at half its size

An independent, model-run test of the screens found it, in Chromium against routers with known totals.

**How it showed.** Two edges each let 300 Mbit/s of a 7.5 GB flood through, and the routers did not export what was dropped. The report gave 3.78 GB with 3.72 dropped, as exact figures, and the page 1.5× for 3.0×.

**Cause.** A flood is taken as the larger of what was seen and what was dropped, because some routers export what they drop. Behind a rate limit both are large, and may be different packets.

**Fix.** Nothing tells the controller which kind of router it has, so the figures now say what is known. Once a rate limit drops anything, the traffic, load, peak and volume are lower bounds. The totals have `volume_at_most`, the sum, which the report and the page give as the volume if the routers do not export their drops. The report says that the rest was let through.

The live load is still only the lower bound, `≥ 1.5×` in this case.

**Test.** "behind a rate limit" in `crates/front/dashboard/tests/reports.test.js` failed before the fix.
