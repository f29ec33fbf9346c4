# After an upgrade, a minute was saved before its flows were in

**Found by** a model-run tester, on real processes.

**How it showed.** Behind an active timeout of 60 s, the minute before an upgrade had 5.4 of its 9 million packets.

**Cause.** A new collector closes no window from before its start, so nothing held those open.

**Fix.** A window waits while its collector's slow routers still owe flows of it, through a restart or ten seconds of silence. [An upgrade is a pause](../an-upgrade-is-a-pause.md) has the design.

**Test.** `regressions/upkeep/upgrade_loses_a_flow_caches_counts.py`, and `a_minute_waits_for_the_flows_that_a_restarted_collectors_router_still_holds`.
