# `within` a part of a subnet broke the bound

An independent, model-run test of the counts found it. A /26 with no traffic was shown with 1.57% of a complete window's total, while `/counts` refused the same target.

**Cause.** Only counts of targets were checked against the bound. A breakdown's rows and its sum were not.

**Fix.** The reader refuses any answer with a row whose doubt is over 0.1% of the total, and a series has a gap where its sum is in such doubt. The rows of a breakdown within one host are capped as the host's own count is, so they are never refused. `by=host` within the /26 still works.

**Test.** `a_network_in_a_window_keeps_the_bound_or_is_refused` in crates/shard/query/tests/truth.rs failed without it. The script is regressions/counts/within_breaks_the_bound.py.

**Cost.** Such a question is now a 503 where it had a loose upper bound.
