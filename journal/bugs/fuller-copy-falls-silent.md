# The lesser copy stood for a fuller one that had fallen silent

**Found by** an independent model-run test of recent fixes.

**How it showed.** A router sent IPv6 flows to only one of two collectors, and that path was cut in an IPv6 flood. 77 of 78 windows were complete and empty, and the rule ended.

**Cause.** A replica told the collector that the router had moved once any copy outlasted it, though it knew that this copy had fewer records.

**Fix.** A feed has not moved to one that lacked its records. That knowledge ages only while the fuller feed is heard.

**Test.** `the_lesser_copy_does_not_stand_for_a_fuller_one_that_falls_silent` in `crates/collect/collector/tests/streams/unequal.rs`, and `regressions/exports/fuller_copy_falls_silent.py`.
