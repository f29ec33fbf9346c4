# Minutes without a long-silent router claimed every exporter

An independent, model-run test of the screens found it, in Chromium against routers with known totals.

**How it showed.** From the eleventh minute of a router's silence, its customer's history read "0 pps, Complete: every exporter is counted".

**Cause.** Two promises meet here. Unknown traffic is never shown as zero, but the interface says that a silent exporter makes windows partial for only ten minutes, and after that shows in health.

**What was done.** The interface binds, so those minutes stay complete, and they still count in the 95th percentile. The page no longer claims every exporter: it says that any that had been silent for ten minutes is left out. While the router stays away, every page has a banner that names it, as before.

To mark such minutes for good, a saved minute would have to list the routers that were given up. That was not tried.

**Test.** "a complete second does not claim the routers that have been given up" in `crates/front/dashboard/tests/series.test.js` checks only the words.
