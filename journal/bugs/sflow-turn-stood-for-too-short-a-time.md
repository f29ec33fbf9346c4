# An sFlow turn was taken to stand for less time than it did

**Found by** an independent, model-run test with real pmacct, which got 0.74 times a limit blocked in an agent's first turns, after a collector's restart, and when a held turn met a host that had just begun. Our own replays had shown the same for a turn that a short pause splits.

**Cause.** A span takes only a second of the agent's time as evidence, but a turn's time was always the pause before it. The first turn was guessed to be as long as the second. A lone datagram ended a pause as a whole turn does. What left over 20 ms after a turn's start was a new turn.

**Fix.** A turn stands for all the time since the agent was last known to have nothing left. So a first turn stands for a second, and the guess is gone. Under ten samples, where 50 or more were due, hand their time on to the next turn, whichever hosts that has. Such a turn may take 100 ms to leave. In a collector's first second, the former process may have filled the span, so a first turn is evidence only for its first few samples.

**The same bytes.** Turns of 370, 1 and 739 samples are a held turn, or a dip to nothing and a burst. We take the first, so a burst of one second is missed there. A flood of two seconds is blocked by its next turn. With ten samples or more the agent is believed for hosts that have no past, as `routers/dip_hides_burst` requires. `known_issue_a_turn_that_is_held_over_in_part` shows what that leaves. The thin turns that were reported from real pmacct had 1, 3 and 6.

**Considered, and not built.** Spreading each turn's evidence over its time would replace the whole guard. But by the test of chance, twice a limit of worth 20, in turns of 20, 40 and 20 samples, then reaches 12 of the 20 that it needs. So the guard and the record of shortfalls by host both stay.

**Tests.** In `crates/collect/exporters/tests/routers/piles.rs`, `a_first_turn_may_have_been_a_long_one`, `a_turn_in_a_collectors_first_second_is_not_added_to_those_of_its_former_process`, `a_turn_that_is_held_over_does_not_block_a_host_that_has_just_begun` and `a_turn_that_leaves_slowly_gets_no_more_room_than_one_that_leaves_at_once` failed before, as did the split turn's test in `turns.rs`. The scripts are `routers/first_turns_block_innocent` and `routers/held_turn_blocks_a_host_that_just_began`.

This fix hid floods, and parts of it were narrowed: see [the first turn](first-sflow-turn-hid-a-flood.md) and [the quiet agent](quiet-sflow-agent-hid-a-burst.md).

**What is still open** is shown by `known_issue_a_burst_of_one_second_...`.
