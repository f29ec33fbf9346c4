# A drain and a retirement can each rely on the other's collector

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A router exported to two collectors. A reload retired one, and the other was drained 20 ms later. Both commands succeeded in 2 of 5 runs, and the drain said that its collector could be stopped. After 2, 5 or 20 s the drain was refused.

**Cause.** `Drains::begin` guards only against another drain since it was judged. Neither commit checks for the other kind of change.

**Fix.** The [record of who hears each router](../who-hears-each-router.md).

**Test.** `ops/drain_beside_a_retirement`.
