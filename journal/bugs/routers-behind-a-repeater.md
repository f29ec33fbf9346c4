# Probes behind a repeater lost floods and blocked a host

**Found by** a model-run tester, with softflowd and `nfcapd -R`.

**How it showed.** Two NetFlow v9 probes that were started 2 s apart lost 6 to 8 of 8 floods. Two IPFIX probes got a host at 0.7 times its limit blocked. One that restarted with another rate was not counted for 10 to 20 s.

**Cause.** Each was traced by replaying a capture. The v9 pair was split, but each datagram then went to whichever stream had the nearer number, so both saw two clocks. The IPFIX pair has the very same numbers and cannot be split, and its two boot times moved one probe's flows back and forth by 20 s. The restarted probe names its process as its rate's scope, so the old rate was the new one's rival. The first guess there, that the announcement went to another stream, was wrong.

**Fix.** A datagram goes to the stream whose uptime keeps its distance from the arrivals. An earlier boot time does not replace a later one unless the clock has stepped, or the later has not been given for a minute. A boot since the last datagram ends the rates of all parts. The IPFIX pair's windows stay partial.

**Test.** `routers_that_were_started_together_behind_one_socket_are_told_apart` and `a_boot_time_that_moves_back_with_no_step_moves_no_flow_onto_filled_time` in the exporters' tests, and `a_process_that_has_restarted_has_no_rival_in_its_former_self_but_one_beside_it_has` in the decoder's. The scripts in `regressions/routers` are `relayed_routers_hide_floods`, `relayed_ipfix_blocks_an_innocent_host` and `restarted_ipfix_router_hides_a_flood`.
