# A dead edge that had been full held covers back

**Found by** reading the code.

**How it showed.** In a test, a flood got an alert and no rule, because the only cover had to spare a range and a dead enforcer had last reported no free routes.

**Cause.** The fewest free routes were taken over all enforcers, whether or not they were in reach.

**Fix.** Only those in reach count. An edge that returns and has no room for a cover keeps the filters that it replaced.

**Test.** `a_dead_edge_that_was_full_keeps_no_flood_from_a_rule` in crates/control/rules/tests/lifecycle, which failed before the fix.
