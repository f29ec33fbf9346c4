# One stalling replica stopped partial minutes being saved

**Found by** an independent, model-run test of the counts.

**How it showed.** With one replica paused for 1.05 s in every 1.55 s, a partial minute took 126 s to be saved.

**Cause.** A replica refused every proposal for a minute that it had not drafted, and one that has just been paused drafts nothing.

**Fix.** It refuses only while a collector says that it still waits for an exporter in that minute. Otherwise it promises with no candidate.

**Test.** `a_replica_that_keeps_stalling_does_not_hold_back_a_partial_minute` in crates/shard/aggregator/tests/shard/keeping.rs, and `regressions/counts/one_stalling_replica_stops_saves.py`.
