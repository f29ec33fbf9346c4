# Replicas with too much load blocked nearly every flood late

**Found by** a model-run tester, who slowed the replicas' cores.

**How it showed.** At twice the load that they sustain, 144 of 168 floods took over 3 s and 21 were missed.

**Cause.** Overload was judged by processor time, so a replica with whole cores shed nothing.

**Fix.** It goes by [the age of its alarms](../overload-by-age.md), and deltas wait at the collectors. Four times the load is still too much.

**Test.** The tests in the aggregator's `overload.rs` and `waits.rs`, and the collector's `pacing.rs`. `regressions/stress/overloaded_replicas_detect_nothing.py` was wrong three times in three, and is now right seven times in seven.
