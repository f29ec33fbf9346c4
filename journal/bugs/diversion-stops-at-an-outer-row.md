# A diversion stopped at a row that owned none of its /24

**Found by** an independent, model-run test of the fixes to the edges.

**How it showed.** Two customers who had opted in filled a /24, inside the carrier's /16, which had not. Only a /25 was announced, which the Internet does not carry.

**Cause.** [An earlier fix](diversion-takes-neighbours.md) asked the row around a prefix, even where narrower rows owned every address of it.

**Fix.** A row has a say only if it owns some address of the prefix.

**Test.** `only_a_row_that_owns_some_of_a_prefix_keeps_it_from_being_diverted` in crates/base/policy, which failed before the fix, and `regressions/edges/diversion_stops_at_a_row_that_owns_none_of_it.py`.
