# `preview` said that nothing would be blocked when something would

An independent, model-run test of the API and the command line found two ways. A file that dropped a nested row showed no block for that row's backup, which the wider row's limit then blocked. And behind 15 s flow caches, a server at twice the proposed limit was missing from "now" in ten of ten previews.

**Cause.** The saved peaks of a row that was gone were skipped. "Now" was a fixed three seconds back, where such routers have exported almost nothing.

**Fix.** A row that is gone counts in the row around it, for `suggest` too, and a row that was split is named in a warning. "Now" is a recent second that is no longer open. A warning says when that is old, or when there is none.

**Tests.** `a_row_that_is_gone_counts_in_the_one_around_it_and_a_split_one_is_named` and `the_present_is_a_settled_second_and_a_late_or_an_open_one_is_warned_of` in the api crate test the two new functions, so they could not run on the old code. The scripts that failed on it are preview_misses_removed_row.py and preview_now_blind_behind_cache.py in regressions/api/.

**Not mended.** Saved peaks have no protocols, so limits by protocol are still only warned of. A row that was carved out of a wider one during the period has no peaks from before.
