# A window was open again at a replica that had restarted

**Found by** the project's own simulator, in seed 33021226.

**How it showed.** A window was `open` 4.3 s after its end, where it should have been `partial`. A collector had come back from a cut of 22 s a second before, and a replica had restarted since.

**Cause.** A replica keeps a window open while a running collector waits for slow exporters. A collector that has yet to close its backlog's windows looks the same. The other replicas had settled the window during the silence, but the new one had not seen that silence.

**Fix.** A copy of a window says whether it has settled, and a replica that has restarted takes that over.

**Test.** `a_window_that_has_settled_is_not_open_at_a_replica_that_restarts` in `crates/shard/aggregator/tests/shard/catching_up.rs`.
