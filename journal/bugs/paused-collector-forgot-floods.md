# A collector's short pause hid the floods in its socket

**Found by** a model-run tester.

**How it showed.** A collector was paused for 3.5 s. Floods that began and ended meanwhile were never blocked, though their windows were complete.

**Cause.** The replicas had closed the silent connections. The collector read its backlog at once, and wrote the signs to those dead connections. So no replica asked for the sums.

**Fix.** Acknowledgements name the last alarm that was taken. Signs that no replica has confirmed are kept for ten seconds, and go with each new connection's first alarm. They prove nothing, so a repeat can cost only a needless watch. The lookouts' signs, which raise only alerts, are not resent.

**Test.** The test in the collector's `unheard.rs`. `regressions/ops/paused_collector_forgets_a_flood.py` missed every flood before, and is right now.
