# A former edge that did not work kept a rule from the one that did

**Found by** an independent, model-run test of the fixes to the edges.

**How it showed.** After a move from a GoBGP that hung or had no session to one with `divert` alone, a rule stayed a blackhole, and no router carried it.

**Cause.** The fix in [former-edge-loses-its-blackholes](former-edge-loses-its-blackholes.md) reported the abilities of every former edge.

**Fix.** Once the move is confirmed, a former edge's abilities are left out if it failed or had no session at the last try.

**Still open.** After a restart, a hung GoBGP counts until its first try times out, which took a diversion away for 8.7 s. Leaving out an edge that has yet to be read would instead withdraw a working former edge's blackholes at each restart.

**Test.** `regressions/edges/sessionless_former_edge_keeps_a_rule_from_the_new_one.py` and `regressions/edges/hung_former_gobgp_takes_a_diversion_away.py`. `regressions/edges/restart_counts_on_a_hung_former_gobgp.py` is expected to fail.
