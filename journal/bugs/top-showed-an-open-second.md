# `top` showed an open, empty second behind late export

**Found by** an independent, model-run test of answers and reports.

**How it showed.** With export 5 s late it always printed 0 pps and no rows.

**Cause.** It looked back only three seconds for a settled window.

**Fix.** It searches all the windows that are kept, by halves. A share of a second that is not complete is marked as approximate.

**Test.** `the_newest_settled_second_is_shown_however_late_the_routers_export` failed with the old reach. `regressions/api/top_shows_an_empty_open_second.py` is right.
