# A quiet sFlow agent hid a burst for three seconds after a flood

**Found by** an independent, model-run test, which saw 11 of 12 bursts of 1.5 times a limit missed just after other hosts' floods. 0.4.0 missed none.

**Cause.** Each turn of under ten samples handed all its time on to the next, for three seconds after the last large turn. The burst's first turn then stood for seconds, and took its whole span's room.

**Fix.** Only the turn that follows a large one hands its time on. If the next is thin too, the traffic has ended.

**Test.** `a_burst_is_blocked_behind_a_quiet_agent_soon_after_another_flood` in `crates/collect/exporters/tests/routers/piles.rs` failed before. The tester left no script, so this was not run on real processes.

**The same bytes.** Turns of 370, 1, 1 and 1,108 samples are two held turns, or a quiet agent and a burst. For a host with no past we now take the second, as 0.4.0 did. The miss needs only a quiet agent and two floods. The false block needs two held turns in a row, and a host whose traffic begins just then: `known_issue_a_turn_that_is_held_over_twice_...`. Hosts with a past are still guarded by their shortfall.

After a single thin turn, which real pmacct does send, the side that blocks nothing stays: `known_issue_a_burst_of_one_second_...`.
