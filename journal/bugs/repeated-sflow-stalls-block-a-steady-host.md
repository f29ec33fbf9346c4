# Repeated short stalls of an sFlow agent get a steady host blocked

**Found by** an independent, model-run test of the fixes to sFlow. An agent with constant traffic and turns of 600 or 1,200 samples stalled several times for under a second, and caught up at 1.5 times its rate. A host at 0.75 times its limit was blocked. With turns of 600, that did not happen before [the fixes for swings](sflow-swings-hid-floods.md).

**Cause.** The first drain taught `Buffer` a faster pace, so the next drain passed for full buffers and was not rationed. Its turns were under 200 ms apart, so they took no room in their span either.

**Fix.** A large turn after a pause of under 200 ms makes the stall ration its evidence. The script then blocks no host behind turns of 600.

**Test.** `repeated_stalls_that_drain_in_quick_turns_block_no_steady_host` in `crates/collect/exporters/tests/routers/swings.rs` failed before in 33 of its 40 cases.

**Measured.** Of 600 seeded agents with five short stalls, 0.75 times a limit crossed it for 61 before and 2 after. That has a cost: of their 3,000 short floods, 346 were missed before and 485 after. Of 2,000 agents with random swings, the same 116 cross the limit, and the missed floods rise from 455 to 488 of 10,000. Among agents with no fault they rise from 65 to 96 of 6,805. The only run of `routers/sfprobe_swings_hide_floods` with this fix missed 6 of 40 floods, on an overloaded machine. Whether the fix or the load caused that is not known.

**What failed.** Learning no pace during a rationed stall still blocked two hosts behind turns of 600. Removing `Buffer` missed twelve times as many floods with no fault. Rationing every agent whose usual pause is under 250 ms added three false blocks in 2,000.

**Still open.** With slower turns, the same seeds are blocked with and without the fixes for swings. The finder saw no block with 0.4.0. The cause was not traced. `known_issue_repeated_stalls_block_nobody_with_slower_turns` and `routers/repeated_stalls_block_a_steady_host` are expected to fail.
