# An edge that returned and died unheard let its rule end

**Found by:** Reading the code, as [quiet-counting.md](../quiet-counting.md) says; an independent, model-run test then showed it.

**How it showed:** The rule ended 63 s after the edge was cut off, while the edge dropped four times the limit.

**Cause:** Only a report of drops counted as a sign of life, so the edge still seemed gone since before the flood.

**Fix:** Any connection or report is a contact, and controllers tell one another of theirs. An edge that was met after the flood began may have the filter.

**Test:** `an_edge_that_returns_and_dies_before_its_first_drops_may_have_the_filter` in `crates/control/rules/tests/lifecycle/shares.rs`, and `regressions/history/returning_edge_ends_rule_early.py`.
