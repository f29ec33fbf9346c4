# A carved row's history had its neighbours' traffic

**Found by** an independent, model-run test of the answers.

**How it showed.** On a busy network, a /26 that had received nothing became a row. `export --within` gave it 6 M packets in an earlier minute, marked `exact` and with `≥`.

**Cause.** The archive marked a loose upper bound as `partial`, which everywhere else means a lower bound.

**Fix.** A point of a series says how precise it is. A minute that breaks the 0.1% bound is a gap with a note, and one that may be too high within the bound is not `exact`.

**Cost.** A point takes one more byte between nodes. Nothing changes on disk.

**Test.** `a_part_of_a_subnet_says_how_much` in `crates/shard/archive/src/store/tests.rs`, `a_minute_that_may_be_the_neighbours_traffic` in `crates/front/api/src/routes/history.rs`, and `regressions/api/history_upper_bound_shown_as_lower.py`.
