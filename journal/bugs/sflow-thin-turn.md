# A thin sFlow turn hid a backlog, and steady traffic was blocked

**Found by** an independent, model-run test of the connectors. With no fault, real pmacct got 0.74 times a limit blocked in 3 of 13 minutes.

**Cause.** Our own captures had it four times in three minutes: turns of 370, 3 and 727 samples, all on time. Only a pause began a stall, so the double turn was believed. A turn that was missed wholly did begin one, but its samples were spread right up to the turns on either side, each of which already stood for a second.

**Fix.** After a slow timer's turn that lacks a quarter of its samples, and 50 at least, turns are evidence only for 1.15 times the earlier rate. That ends when the shortfall is made up, or after 2.5 s. The windows are partial if a turn was over it. A backlog is spread no nearer than a usual pause to the start of its silence. Two later mends narrowed this: [by destination](dip-hid-another-hosts-flood.md), and [for a missed turn](missed-turn-left-no-room.md).

**Cost.** A dip with a flood just after it sends the same bytes, so that flood can be blocked two turns later.

**Test.** `samples_that_are_held_over_to_a_later_turn_block_nobody_and_their_windows_are_partial` in `crates/collect/exporters/tests/routers/piles.rs`, which failed before.

**What failed.** Taking any pause for the end of a turn made the windows of rising traffic partial. Both turns must now be bursts.
