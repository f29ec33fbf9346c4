# An enforcer that restarted on a stale bundle cleared its edge

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One operator connected an nftables edge. Another copied an older bundle and restarted the enforcer. It came up as a simulated edge and removed every filter, while the rules stayed `installed`.

**Cause.** An enforcer takes its edge from its own files, and took any change of them for a move.

**Fix.** A starting enforcer shows the controllers a digest of its edge's settings and its files' base. One that has caught up upholds them if the files in force have that edge, or are the base. Until then a former edge keeps every filter and gets the new ones. If they are refused, `status` says so. A simulated edge that stands in for a real one then reports no filter and no drops, so rules stay `pending` and do not end.

**Rejected.** Switching to the edge in force would clear the edge of an operator who had changed it without a reload, as 0.4.0 allowed. Putting the edges in the plan would change every stored plan's digest.

**Cost.** A move completes only once the controllers have a leader.

**Tests.** `an_enforcer_on_stale_files_says_so_and_calls_no_rule_installed` in `crates/front/floodwall/tests/enforcer.rs`, and `a_former_edge_follows_every_rule_until_the_move_is_upheld` in `crates/control/enforcer/tests/edges/stale.rs`. `regressions/ops/stale_bundle_clears_the_edge.py` showed it only now and then, since it could restart the enforcer before that had noted its edge on disk. It now waits for that.
