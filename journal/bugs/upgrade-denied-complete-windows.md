# Just after an upgrade, a complete window was a 404

**Found by** a model-run tester, on real processes.

**How it showed.** For up to half a second it "no longer existed, or never did", and then came back.

**Cause.** Replicas that had heard each other answered for windows that no collector had yet sent again.

**Fix.** They answer 503 while that minute awaits a replay.

**Test.** `regressions/upkeep/upgrade_loses_counts_of_dual_export.py` reads such a window throughout.
