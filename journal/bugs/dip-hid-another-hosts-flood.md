# A dip in an sFlow agent's traffic hid another host's flood

**Found by** two independent, model-run tests of [the fix for thin turns](sflow-thin-turn.md), which caused it.

**How it showed.** Behind a steady agent on a timer, one host's traffic ended and another was flooded a second later. Short floods were never blocked.

**Cause.** A thin turn capped the whole stream's evidence for 2.5 s, however small the shortfall and whichever hosts had it.

**Fix.** The shortfall is also kept for 256 groups of hosts and 256 of subnets. A sample over the cap is doubted only while both of its groups have had fewer doubted in that turn than twice their shortfall, and four more.

**Cost.** Each sFlow stream takes 10 KiB more.

**What remains.** Innocent traffic that begins in the very turn that is held over has no shortfall, so it is believed, as in 0.4.0. That was not tried.

**Tests.** `a_flood_is_evidence_though_other_hosts_traffic_has_just_ended` in `crates/collect/exporters/tests/routers/piles.rs` failed before. Its first draft sent so much that the agent left its timer, which tested something else.
The scripts in `regressions/routers/` are `dip_hides_burst`, `dip_hides_flood`, `flood_after_a_dip_is_missed` and `burst_after_a_small_dip_is_missed`.
