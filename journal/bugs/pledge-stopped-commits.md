# A controller's pledge stopped commits when its holder died

**Found by** an independent, model-run test of recent fixes. No release had it.

**How it showed.** One controller was drained and stopped, and another's machine died. The drained one came back on its own disk, but no change was accepted in the 65 s that were tried. An orderly stop beside a dead machine could do the same.

**Cause.** The surviving controller had pledged to commit nothing without the dead one, which alone could release it.

**Fix.** The controllers' pledges [were undone](../changes-once.md#pledges-which-were-undone).

**Test.** `drained_controller_cannot_stand_in.py` and `orderly_stop_then_another_dies.py` in `regressions/ops/`.
