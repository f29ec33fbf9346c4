# An orderly stop lost the last seconds of open attacks' curves

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Up to 9 s that had been served were gone after a restore.

**Cause.** A curve is saved every ten seconds, and all controllers stopped between two saves.

**Fix.** A controller saves its curves as it stops. A host's last three seconds, and a wider target's last eight, can still fall and are not saved. The record shows them as unknown.

**Test.** `regressions/history/orderly_stop_loses_a_curve.py`.
