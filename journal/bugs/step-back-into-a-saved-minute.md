# A step back into a saved minute left a complete zero

**Found by** an independent, model-run test of [the fix for minutes saved early](minutes-saved-before-their-time.md).

**How it showed.** The controllers' clocks stepped back 70 s, into the middle of a saved minute. Its windows then counted a customer's traffic, but the minute stayed complete, with a zero for that customer. The total after the step had to be lower than before.

**Cause.** A replica noted a minute as saved early only if it was the next one, and never the one in which the step landed.

**Fix.** It notes the present minute too, so any traffic in the second count supersedes it.

**Tests.** `a_saved_minute_that_clocks_step_back_into_is_superseded_by_its_later_traffic_however_little` in `crates/shard/aggregator/tests/shard/keeping.rs`, and `regressions/ops/step_back_into_a_saved_minute.py`.
