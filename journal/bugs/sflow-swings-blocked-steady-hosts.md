# Swings in other traffic got steady hosts blocked behind pmacct's sFlow

**Found by** an independent, model-run test of routers and detection. With no fault, 0.75 times a limit was blocked while the agent's total swung between 1,100 and 2,100 samples a second.

**Cause.** Captures show a turn on a one-second timer, and another whenever about 1,212 samples have piled up. When traffic falls the pauses grow, which began a stall. A turn in a stall took no room in its span, so a span could hold 1.7 seconds of traffic.

**Fix.** A turn in a stall takes its room too, if its agent usually pauses for over 100 ms. Such a turn is never moved into the next window, which may be complete.

**Tests.** `traffic_that_swings_across_a_full_buffer_blocks_no_steady_host` and `random_swings_block_no_steady_host` in `crates/collect/exporters/tests/routers/swings.rs` failed before. The script is `routers/sfprobe_swings_block_steady_hosts`.

**Measured** together with [the fix for hidden floods](sflow-swings-hid-floods.md), on 20,000 new agents drawn by that file. Each is played with a steady host, and again with five floods. Each cell is before and after.

| Agents | 0.75 times crosses the limit | Floods missed | Complete windows with a late sample |
| --- | --- | --- | --- |
| 13,343 like pmacct, with no fault | 1,380 and 25 | 3,833 and 662 | 0 and 0 |
| 3,294 like pmacct, with stalls | 1,142 and 510 | 2,470 and 2,114 | 1,232 and 1,235 |
| 3,363 with only a timer, and stalls | 607 and 611 | 1,728 and 1,771 | 3,300 and 3,288 |

29 agents cross the limit only with the fixes, two of them with no fault.

**What failed.** By itself this fix missed about a quarter more floods with no fault. Its first form moved late turns into complete windows.

**Still open.** A first turn is taken for too short if traffic leaps in the second. Turns of 100 to 200 ms take no room, and 0.899 times a limit still crosses it for 1,358 agents with no fault (3,650 before). A backlog that drains while traffic swings can pass for ended. The `known_issue_swings_block_nobody_...` tests show these. In rare cases, samples are also spread into the span of a turn that was moved.
