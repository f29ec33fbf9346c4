# A restart at a full FlowSpec edge took a working filter off the routers

**Found by** an independent, model-run test of the connectors.

**How it showed.** One rule's widening waited for room. After a plain restart of the enforcer, another customer's filter was withdrawn for good.

**Cause.** The enforcer took the saved filters for what the edge held. It had saved the wanted ones, which took more routes than there were, and it had not saved the members that stood in for a waiting cover at all.

**Fix.** After a start, what is held is read from GoBGP's routes. That needs no disk, so it also holds after a wipe or a kill.

**Test.** `a_restart_at_a_full_edge_changes_no_route_with_or_without_a_disk` in crates/control/enforcer/tests/edges, which failed before the fix, and `regressions/edges/restart_at_a_full_edge_drops_a_filter.py`.

**What failed on the way.** Saving the held filters was the first idea. It would have left the same fault after a lost disk.

**The other half.** A second independent test found the same fault when GoBGP restarts too, as in a reboot: `regressions/edges/reboot_at_a_full_edge_drops_a_filter.py`. Then there are no routes to read, so the filters that fitted are saved as well, in a table of their own. They decide only which filters have a place, and only where GoBGP has none of our routes. `a_reboot_at_a_full_edge_brings_back_the_routes_that_it_had` failed before that. An enforcer that loses its disk in the same reboot has nothing to go by, and fills the edge afresh.

**What is still open** is shown by `known_issue_a_reboot_with_a_lost_disk_...`.
