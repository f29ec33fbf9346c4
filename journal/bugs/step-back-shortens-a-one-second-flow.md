# A step back that shortens a one-second flow still blocks

**Found by** the project's own mixes of flow caches. It is open.

**How it shows.** Four of 1,500 new seeds blocked 0.75 times a limit: 31000128, 31000417, 31000927 and 31001406 of `three_quarters_of_a_limit_is_never_blocked_behind_a_cache_whose_clock_steps`.

All four have IPFIX, an active timeout of one second, traffic in one flow, and a step back of 640 to 890 ms. Each is blocked 47 to 134 ms after the step.

**Cause, by reading.** The first record after the step holds a second's packets, and its ends are that much closer together. A whole-second header need not show the step until its next tick is overdue, so nothing is yet in doubt. A flow that really speeds up and closes early sends the same bytes until then.

**Not tried.** Holding every such record until the next tick would tell the two apart. It would add up to a second to each block behind an IPFIX cache, against the promise to detect within one.

**Test.** `known_issue_a_step_that_whole_seconds_hide_in_a_cache_blocks_nobody` in `crates/collect/exporters/tests/routers/rare.rs`.
