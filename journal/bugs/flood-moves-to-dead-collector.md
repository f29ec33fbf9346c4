# A rule ended when its flood moved to a collector that was dead all along

**Found by:** The project's own simulator, whose check excused it; an independent, model-run test then showed it.

**How it showed:** The filter went 64 s after the move.

**Cause:** A collector that had never been seen with the flood was worth nothing. So was any collector after a row's move, or a restart of all replicas.

**Fix:** A collector that is missing since before the proof, or whose share no replica saw, may carry all of the flood until it returns or has been missing for ten minutes (`aggregator/src/absence.rs`). The simulator's excuse is gone.

**Test:** `a_collector_that_is_missing_since_before_the_flood_may_carry_all_of_it_for_ten_minutes` and `a_share_that_nobody_remembers_is_not_zero` in `crates/shard/aggregator/tests/shard/evidence.rs`, and `regressions/history/flood_moves_to_dead_collector.py`.

The cost is that a dead collector holds every rule that begins in its first ten minutes.
