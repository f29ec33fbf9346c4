# Behind a flow cache, rules ended in mid-flood

**Found by:** An independent, model-run test of the core.

**How it showed:** With timeouts of 60 to 90 s, a lull, a collector's restart, a replica's short cut or one lost datagram ended the rule, and the flood passed for up to 56 s. Covers ended with no fault.

**Cause:** An open second was allowed only what had come late in the last five settled ones, which any of these set to zero. A lost datagram was valued as its part of the router's datagrams, though one record held a minute of the flood.

**Fix:** The allowance is the most that has ever come late for the flood, starting from its proof, and covers inherit it (`aggregator/src/lateness.rs`). For one wait after the flood's last known second, a gap is worth as much.

**Test:** `a_flood_that_came_in_a_long_record_is_allowed_for_after_its_collector_restarts_and_under_a_cover` and its neighbours in `crates/shard/aggregator/tests/shard/evidence.rs`, and the scripts in `regressions/rules/` that use `cache_rig.py`.

Two promises conflict here. The sixtieth quiet second is known only a timeout later, and by then more than 65 have passed. Holding is the safe side, so such a rule goes a timeout late. This undoes the quicker end in [quiet-counting.md](../quiet-counting.md), and the simulator's deadline for floods in long records grew by their length.
