# An upgrade lost counts of routers that export twice

**Found by** a model-run tester, on real processes.

**How it showed.** Five upgrades left the minutes about 650 records short.

**Cause.** The restarted replicas counted whichever copy came first, and each life of a collector gave its copies another rank. Every change of copy loses up to 200 ms.

**Fix.** Parcels wait until every collector has been heard, and only the newest life sets the rank. [An upgrade is a pause](../an-upgrade-is-a-pause.md) has the figures.

**Test.** `regressions/upkeep/upgrade_loses_counts_of_dual_export.py`.
