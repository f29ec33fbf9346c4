# An address was shown with its prefix's usage

An independent, model-run test of the screens found it, in Chromium against routers with known totals.

**How it showed.** One address's history gave the 95th percentile, mean and volume of its whole /16 as its own.

**Cause.** Series of minutes go no narrower than a row, and the API widens the question. The charts said so, but the figures above them did not.

**Fix.** Those figures are dashes unless the series is of exactly the network in view.

**Test.** "an address is not given the usage of its whole prefix" in `crates/front/dashboard/tests/history.test.js`.
