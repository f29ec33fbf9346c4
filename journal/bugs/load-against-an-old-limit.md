# A rule was measured against a limit that had been raised

An independent, model-run test of the screens found it, in Chromium against routers with known totals.

**How it showed.** After `host_pps` went from 100k to 600k, a rule at 300 kpps read "3.0× of 100 kpps" beside "quiet".

**Cause.** The recorder kept the limit from the rule's evidence for good, while the quiet count follows the plan.

**Fix.** The recorder is given the same limit at its value in the newest plan, again after every reload. The API names it as `live.load_limit`.

The first try read the level's whole limit, and showed 0.6× of a built-in limit on bits that nobody had chosen. It now uses only the chosen units, unless a built-in limit was the one crossed.

**Test.** "after a limit is raised" in `crates/front/dashboard/tests/reports.test.js` failed before the fix.
