# A window that was taken back could be copied again from a sibling

**Found by** a rerun of `regressions/counts/complete_under_a_plan_that_was_replaced.py`, which got a 503 for a window, and by reading the code for its cause.

**Cause.** Replicas get a missed plan at different moments. The first [makes its windows partial](complete-under-a-replaced-plan.md), while a sibling still lists them as complete and replicated. If it believed only that they were replicated, no replica had them whole in the end, which is the 503. If it had time to copy them, they were complete again without the new customer's traffic, and the sibling later copied them back.

**Fix.** A replica refuses a complete copy that was closed under a replaced plan which counts otherwise, unless it says `revised`. A window that was taken back takes no word on its being replicated until it is complete again. The siblings' lists say which windows are revised, so one that was refused is asked for again once it is.

**Test.** `a_window_that_was_taken_back_is_not_made_complete_again_by_a_sibling_that_gets_the_plan_later` in crates/shard/aggregator/tests/shard/routing.rs, seen to fail with either of the first two parts taken out.
