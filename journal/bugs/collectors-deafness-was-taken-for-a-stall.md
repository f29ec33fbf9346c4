# A collector's deafness was taken for an agent's stall

**Found by** seed 3000890084 of the simulator, and traced by a model-run tester. Another broke the first fix.

**How it showed.** After a collector's pause, a flood was missed, and complete windows from before it showed 554 records for 200. An agent's silence alone gave 464.

**Cause.** Lost datagrams were credited at the agent's old pace. Its traffic had fallen, so the rest of the pause became a stall whose samples never came, and its slack hid the flood. Apart from that, windows stopped waiting for a backlog while samples could still be put in them.

**Fix.** Releasing the windows closes the backlog's room. The first fix for the pause took all of it for lost traffic. A stall that began inside it then got no slack, and its backlog blocked a host at half of its limit. So that time is a stall again, which ends after one second with no backlog. An overloaded collector's holes are treated alike.

**Test.** The two tests with `does_not_listen` in `crates/collect/exporters/tests/routers/stalls.rs`, and that seed. The scripts in `regressions/routers` are `collectors_pause_is_taken_for_an_agents_stall`, `flood_is_counted_in_earlier_complete_windows` and `stall_in_a_collectors_pause_blocks_a_host`.
