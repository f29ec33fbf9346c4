# Clocks that ran ahead cost minutes their traffic

**Found by** the project's own notes on [an earlier fix](clocks-ahead-save-empty-minutes.md), and by the tests written for them.

**How it showed.** All clocks stepped ahead 20 s into a minute, and back 15 s later. That minute had been saved at once, without its remaining seconds. And a minute that clocks had saved five minutes early stayed complete, with another minute's traffic, if its own was less.

**Cause.** Only a step over a whole minute made anything wait, and never the minute that it left. A saved minute was superseded only by a version with more packets.

**Fix.** A minute whose end a step brings forward waits until it would have ended anyway, for 60 s at most. A far step back keeps the windows that are still in the past, or that minute would now lose its first seconds. A minute that was saved before it began is superseded when it is counted again.

**Cost.** After a step ahead that stands, one or two minutes are saved late by up to the step's size, and by 60 s at most. Two promises conflict here: a minute is saved within 15 s, and a saved minute holds its traffic and never changes. Until the clocks step back, nothing says which to keep, so the side that loses no data was taken. For a while the guarantee was reworded to allow the wait. It has its first words again, and the wait is a known issue, shown by `known_issue_a_minute_is_saved_in_time_after_the_clocks_step_ahead`.

**Still open,** for clocks that stay ahead for over 60 s. No fix is possible. Until they step back, they send the same bytes as clocks that were slow and have been put right, whose minutes must be saved. A longer wait only moves that line, and delays every real correction as long. Afterwards the minute is saved, and so can never change.

**Test.** `a_minute_that_clocks_leave_early_and_come_back_to_is_saved_with_the_rest_of_its_traffic` and `a_minute_that_was_saved_before_its_time_is_superseded_by_its_own_traffic_however_little` in crates/shard/aggregator/tests/shard/keeping.rs, both seen to fail first. A third bounds the delay.
